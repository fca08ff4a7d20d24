"""One client of a gateway publishes 0, 1, 2, ... from transactions on two healthy shards, each after the last one's reply.
The third shard's primary, which is the channel's hub, is killed. --control kills a replica of that shard."""

import signal
import time

from kit import CONTROL, C, ask, cluster, end, gw, owner, signal_all

with cluster() as (root, nodes), gw(nodes) as g:
    time.sleep(3)
    p, replicas = owner(nodes, "b")
    ch = next(
        f"c{i}" for i in range(99) if ask(9000, "CLUSTER", "KEYSLOT", f"c{i}") % 8 == 0
    )  # Its hub is the first shard's primary.
    s, c = C(owner(nodes, "a")[1][0]["port"]), C(g.port)
    s("SUBSCRIBE", ch)
    time.sleep(0.3)
    for i in range(40):
        if i == 5:
            signal_all([replicas[0] if CONTROL else p], signal.SIGKILL)
        assert c.pipeline([["MULTI"], ["SET", "ac"[i % 2], i], ["PUBLISH", ch, i], ["EXEC"]])[-1][0] == "OK"
        time.sleep(0.02)
    heard = []
    while s.ready(2):
        heard.append(int(s.read()[2]))
    end(heard == sorted(heard), f"heard {heard}")
