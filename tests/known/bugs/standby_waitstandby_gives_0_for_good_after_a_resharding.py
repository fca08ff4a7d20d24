"""Clients write at a node and keep their connections. The cluster grows by a shard, and later gets a standby. Nothing fails.
WAITSTANDBY on those connections must confirm their new writes. The control leaves the resharding out."""

import time

import kit
from regions_kit import confirmed, primary, region, served
from standby_kit import EAST, WEST, must

with region(EAST, shards=2) as east, region(WEST) as west:
    must("reshard", east.at, "--shards", 1, "--yes")  # This leaves three spares.
    time.sleep(3)
    keys = [f"k{i}" for i in range(16)]
    links = {key: primary(east, key) for key in keys}
    assert all(links[key]("INCR", key) == 1 for key in keys)
    if not kit.CONTROL:
        must("reshard", east.at, "--shards", 2, "--yes")
    must("standby", west.at, "--of", east.at)
    stayed = [key for key in keys if served(links[key]("INCR", key))]
    assert stayed
    for key in keys:
        confirmed(east, "INCR", key)  # New connections are confirmed.
    for _ in range(4):
        for key in stayed:
            links[key].send(("INCR", key), ("WAITSTANDBY", 5000))
        replies = [[links[key].read(), links[key].read()][1] for key in stayed]
        print(replies)
kit.end(
    all(r == 1 for r in replies),
    f"at the fourth try, WAITSTANDBY 5000 gave 0 on {replies.count(0)} of {len(replies)} older connections, while new ones got 1",
)
