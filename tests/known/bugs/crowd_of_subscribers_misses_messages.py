"""No fault. 500 clients of a gateway subscribe to a channel with a hash tag, and its shard is handed over. A message is published every 50 ms.
--control has 10 subscribers. --shard uses SSUBSCRIBE and SPUBLISH. --kill kills the primary instead."""

import resource
import signal
import sys
import time

from kit import CONTROL, C, cluster, end, gw, owner, signal_all

resource.setrlimit(resource.RLIMIT_NOFILE, (20000, 20000))
S = "S" if "--shard" in sys.argv else ""
with cluster() as (root, nodes), gw(nodes) as g:
    time.sleep(3)
    p, replicas = owner(nodes, "a")
    subs = [C(g.port) for _ in range(10 if CONTROL else 500)]
    for s in subs:
        s(S + "SUBSCRIBE", "{a}news")
    c = C(g.port)
    for i in range(50):
        if i == 10:
            signal_all([p], signal.SIGKILL) if "--kill" in sys.argv else C(replicas[0]["port"])(
                "CLUSTER", "FAILOVER"
            )
            time.sleep(0.1)
        assert isinstance(c(S + "PUBLISH", "{a}news", i), int)
        time.sleep(0.05)
    missed = []
    for s in subs:
        heard = []
        while heard[-1:] != ["49"]:
            heard.append(s.read()[2])
        missed.append(50 - len(heard))
    end(
        not any(missed),
        f"{sum(map(bool, missed))} of {len(subs)} subscribers missed messages, up to {max(missed)} in a row and {sum(missed)} in all; all are open",
    )
