"""A source loses a rack and then one more node, so that one of three shards refuses writes. The operator runs a planned promotion.
If it fails, running it again for either cluster must leave the healthy shards served on one side. In the control only the rack is lost."""

import kit
from regions_kit import Region, leave_one_copy, pair, served, tell

with pair(east_shards=3) as (east, west):
    healthy = next(
        key for key in "abcdef" if kit.owner(east.nodes, key)[0] != kit.owner(east.nodes, "hold")[0]
    )
    east = Region(east.root, leave_one_copy(east, "hold")["port"])
    assert served(east("INCR", healthy))
    codes = []
    for target in west, east:
        codes.append(tell("promote", target.at)[0])
        if codes[-1] == 0:
            break
    replies = [side("INCR", healthy) for side in (east, west)]
kit.end(any(map(served, replies)), f"promote exited with {codes}; a healthy shard's key gets {replies}")
