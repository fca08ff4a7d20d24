"""All nodes lose power, a replica a moment before the others. All come back with their folders, except its primary.

Two intact copies return, and one of them was in sync to the end, so the shard must serve. With --control all die at once.
"""

import time

from kit import CONTROL, Fleet, ask, end, reply, shards, until

with Fleet() as fleet:
    ports = list(range(9000, 9009))
    fleet.create(ports)
    time.sleep(2)
    (primary, first, _), (other, *_), _ = (copies for _, copies in sorted(shards().items()))
    assert ask(primary, "SET", "{b}", "kept") == "OK"
    if not CONTROL:
        fleet.kill([first], power=True)
        time.sleep(0.3)
    fleet.kill([port for port in ports if CONTROL or port != first], power=True)
    fleet.start([port for port in ports if port != primary])
    back = until(lambda: reply(other, "GET", "{b}") == "kept", 30)
    end(back, f"GET gives {reply(other, 'GET', '{b}')}")
