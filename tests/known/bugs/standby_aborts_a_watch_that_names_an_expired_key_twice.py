"""A key has expired at a standby whose source is dead. Right: through a gateway, WATCH key key lets EXEC run. The control names it once."""

import kit
from regions_kit import confirmed, kill, pair, stale
from standby_kit import WEST

with pair(replicas=0) as (east, west), kit.gw(west.nodes, 8990):
    confirmed(east, "SET", "hold", 1, "EX", 6)
    kill(east.nodes)
    assert kit.until(lambda: stale(WEST, "EXISTS", "hold") == 0, 30)
    keys = ["hold"] * (1 if kit.CONTROL else 2)
    replies = kit.C(8990).pipeline(
        [("STALEREADS",), ("WATCH", *keys), ("MULTI",), ("EXISTS", "hold"), ("EXEC",)]
    )
    kit.end(replies[-1] == [0], f"EXEC gave {replies[-1]}")
