"""One rack of three is cut off, and `quorate recover` is run there. The two sides must not both acknowledge writes for one slot.

With --control the other racks are dead.
"""

import time

from kit import CONTROL, Fleet, cut, end, reply, tool, until

# With a spare, so that the small side can take writes.
with Fleet() as fleet:
    fleet.create([9000, 9001, 9002])
    fleet.start([9003])
    small, large = [9000, 9003], [9001, 9002]
    time.sleep(3)
    assert reply(9000, "SET", "trip", "before") == "OK"
    fleet.kill(large) if CONTROL else cut(small, large)
    time.sleep(6)
    for _ in range(2):  # The roll, and then the shard.
        print(tool("recover", "127.0.0.1:9000", "--yes", "--timeout", 10)[1])
    sides = [
        port for port in (9000, 9001) if until(lambda port=port: reply(port, "SET", "trip", port) == "OK", 8)
    ]
    values = {port: reply(port, "GET", "trip") for port in sides}
    end(len(set(values.values())) <= 1, f"each side that took a write now reads: {values}")
