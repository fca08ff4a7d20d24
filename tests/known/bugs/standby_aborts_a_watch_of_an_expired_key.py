"""A source dies, and a key then expires at its standby. Right: a transaction that watches the key afterwards runs.
The control watches a key that never existed."""

import kit
from regions_kit import confirmed, kill, pair, stale
from standby_kit import WEST

with pair(replicas=0) as (east, west):
    confirmed(east, "SET", "hold", 1, "EX", 6)
    kill(east.nodes)
    assert stale(WEST, "EXISTS", "hold") == 1
    assert kit.until(lambda: stale(WEST, "EXISTS", "hold") == 0, 30)
    key = "other" if kit.CONTROL else "hold"
    replies = kit.C(WEST).pipeline([("STALEREADS",), ("WATCH", key), ("MULTI",), ("EXISTS", key), ("EXEC",)])
    kit.end(replies[-1] == [0], f"EXEC gave {replies[-1]}")
