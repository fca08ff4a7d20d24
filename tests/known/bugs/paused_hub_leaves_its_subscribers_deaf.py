"""A direct client subscribes at a primary, which is paused for 2 s and replaced. Messages are published at another shard meanwhile.
--control puts the subscriber at a replica, and pauses that."""

import signal
import time

from kit import CONTROL, C, ask, cluster, end, owner, signal_all

with cluster() as (root, nodes):
    time.sleep(3)
    p, replicas = owner(nodes, "b")
    far = owner(nodes, "a")[0]
    assert far != p
    ch = next(
        f"c{i}" for i in range(99) if ask(9000, "CLUSTER", "KEYSLOT", f"c{i}") % 8 == 0
    )  # Its hub is the first shard's primary.
    at = replicas[0] if CONTROL else p
    s, c = C(at["port"]), C(far["port"])
    s("SUBSCRIBE", ch)
    time.sleep(0.3)
    for i in range(40):
        if i == 5:
            signal_all([at], signal.SIGSTOP)
        if i == 25:
            signal_all([at], signal.SIGCONT)
        assert isinstance(c("PUBLISH", ch, i), int)
        time.sleep(0.1)
    heard = []
    try:
        while s.ready(2):
            heard.append(int(s.read()[2]))
    except ConnectionError:
        end(True, "the subscriber was closed")
    end(heard == list(range(40)), f"the subscriber is open, and missed {sorted(set(range(40)) - set(heard))}")
