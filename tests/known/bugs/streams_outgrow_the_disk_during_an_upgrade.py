"""One node is still on the last release. An upgraded node's snapshot of a stream with long field names must not be twice its memory.

With --control every node is upgraded.
"""

import time

from kit import CONTROL, EARLIER, C, Fleet, end, shards, until

NODES = [9000, 9001, 9002]
with Fleet() as fleet:
    fleet.binary = dict.fromkeys(NODES, EARLIER)
    fleet.create(NODES)
    fleet.upgrade(NODES if CONTROL else NODES[:2])
    time.sleep(5)
    (copies,) = shards().values()
    primary, upgraded = C(copies[0]), C(9000)
    fields = [word for n in range(8) for word in (f"battery_percent{n}", n)]
    for _ in range(100):
        primary.pipeline([("XADD", "s", "*", *fields)] * 1000)

    def info(name):
        return int(upgraded("INFO").partition(f"\n{name}:")[2].split()[0])

    assert until(lambda: info("aof_rewrite_in_progress") == 0, 20)
    before = info("aof_rewrites")
    upgraded("BGSAVE")
    assert until(lambda: info("aof_rewrites") > before, 20)
    size, memory = (fleet.root / "9000/snapshot").stat().st_size, info("used_memory")
    end(size < 2 * memory, f"the snapshot has {size} bytes, for {memory} in memory")
