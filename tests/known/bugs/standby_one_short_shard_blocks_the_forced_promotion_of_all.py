"""A standby loses a rack and then one more node, so that one of its three shards has one copy. The source then dies.
`promote --source-gone` must at least make the healthy shards serve. In the control the standby loses only the rack."""

import kit
from regions_kit import Region, leave_one_copy, pair, served, tell
from standby_kit import kill

with pair(west_shards=3) as (east, west):
    healthy = next(
        key for key in "abcdef" if kit.owner(west.nodes, key)[0] != kit.owner(west.nodes, "hold")[0]
    )
    west = Region(west.root, leave_one_copy(west, "hold")["port"])
    kill(east.nodes)
    code, text = tell("promote", west.at, "--source-gone", "--yes")
    reply = west("INCR", healthy)
kit.end(served(reply), f"promote --source-gone exited with {code}; a healthy shard's key gets {reply!r}")
