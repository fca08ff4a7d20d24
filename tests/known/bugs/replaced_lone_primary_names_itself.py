"""A primary has dropped both its replicas, and is then cut off with one other node. A replica takes over. The old primary's CLUSTER SLOTS must stop naming it.

With --control its replicas were in sync.
"""

import time

from kit import CONTROL, Fleet, cut, end, reply, shards, until

NODES = list(range(9000, 9009))
with Fleet() as fleet:
    fleet.create(NODES)
    time.sleep(2)
    (slots, (lone, *replicas)), *others = sorted(shards().items())
    fleet.kill([copies[2] for _, copies in others])  # So that no shard can lend a replica.
    time.sleep(2)
    if not CONTROL:
        fleet.signal(replicas, 19)
        assert until(lambda: reply(lone, "GET", "b") is None and shards(lone)[slots] == [lone], 15)
    side = [lone, others[0][1][1]]
    cut(side, [port for port in NODES if port not in side])
    fleet.signal(replicas, 18)
    assert until(lambda: shards(replicas[0])[slots][0] in replicas, 15)
    end(until(lambda: shards(lone)[slots][0] != lone, 10), f"it lists {shards(lone)[slots]}, and is {lone}")
