"""A primary and a replica die together, and the third copy takes over alone. Its folder is then lost, and the two return.

The shard has acknowledged nothing without them, so it must serve. With --control the two replicas die first.
"""

import shutil
import time

from kit import CONTROL, Fleet, ask, end, reply, shards, until

with Fleet() as fleet:
    fleet.create(range(9000, 9009))
    time.sleep(2)
    copies, *others = (ports for _, ports in sorted(shards().items()))
    fleet.kill([ports[2] for ports in others])  # So that they have no replica to lend.
    time.sleep(2)
    assert ask(copies[0], "SET", "{b}", "kept") == "OK"
    last = copies.pop(0 if CONTROL else 2)
    fleet.kill(copies)
    time.sleep(4)
    fleet.kill([last], power=True)
    shutil.rmtree(fleet.root / str(last))
    fleet.start(copies)
    back = until(lambda: reply(others[0][0], "GET", "{b}") == "kept", 10)
    end(back, f"GET gives {reply(others[0][0], 'GET', '{b}')}")
