"""Every node is killed, and three hosts of four start again 6 s later, with all of a shard's copies. One clock is 3 s behind. The shard must serve.

With --control that clock is right.
"""

import time

from kit import CONTROL, Fleet, end, reply, until

COPIES, SPARE = [9000, 9001, 9002], 9003
with Fleet() as fleet:
    fleet.create(COPIES)
    fleet.start([SPARE])
    time.sleep(8)  # So that the maps are saved with the spare's host.
    assert reply(9000, "SET", "hold", "12", "EX", 600) == "OK"
    fleet.kill([*COPIES, SPARE])
    time.sleep(6)
    fleet.ahead = lambda port: -3 if port == 9001 and not CONTROL else 0
    fleet.start(COPIES)
    end(until(lambda: reply(9000, "GET", "hold") == "12", 12), f"GET gives {reply(9000, 'GET', 'hold')!r}")
