"""A source dies, and the only field of a hash then expires at its standby. Right: KEYS, SCAN and RANDOMKEY hide the key, as EXISTS does (Y2).
In the control the key itself expires."""

import time

import kit
from regions_kit import confirmed, kill, pair, stale
from standby_kit import WEST

with pair(replicas=0) as (east, west):
    east("HSET", "h", "f", 1)
    confirmed(east, *(("EXPIRE", "h", 3) if kit.CONTROL else ("HEXPIRE", "h", 3, "FIELDS", 1, "f")))
    kill(east.nodes)
    time.sleep(4)
    print(
        "WATCH:",
        kit.C(WEST).pipeline([("STALEREADS",), ("WATCH", "h"), ("MULTI",), ("EXISTS", "h"), ("EXEC",)]),
    )
    replies = [
        stale(WEST, *words)
        for words in [("EXISTS", "h"), ("KEYS", "*"), ("SCAN", 0, "COUNT", 100000), ("RANDOMKEY",)]
    ]
    kit.end(replies == [0, [], ["0", []], None], f"EXISTS, KEYS, SCAN and RANDOMKEY gave {replies}")
