"""Two hosts of three die in turn. The third's clock is an hour ahead, and all of its nodes restart. Holds of ten minutes must stay.

With --control its clock is right.
"""

import time

from kit import CONTROL, C, Fleet, end, reply, until

NODES, HOLDS = list(range(9000, 9009)), ["{b}hold", "{c}hold", "{a}hold"]
last = NODES[0::3]
with Fleet(host=lambda p: f"h{p % 3}", ahead=lambda p: 3600 * (p in last and not CONTROL)) as fleet:
    fleet.create(NODES)
    time.sleep(3)
    assert all(reply(9000, "SET", hold, "12.50", "EX", 600) == "OK" for hold in HOLDS)
    fleet.kill(NODES[2::3])
    time.sleep(3)
    for port in last:  # So that most voters are there.
        C(port)("CLUSTER", "FAILOVER")
    time.sleep(3)
    fleet.kill(NODES[1::3])
    time.sleep(8)
    assert all(reply(9000, "GET", hold) == "12.50" for hold in HOLDS)
    fleet.kill(last)
    fleet.start(last)
    gone = until(lambda: any(reply(9000, "GET", hold) is None for hold in HOLDS), 8)
    end(not gone, f"GET gives {[reply(9000, 'GET', hold) for hold in HOLDS]}")
