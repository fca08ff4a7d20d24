"""Two racks are lost, and the third is recovered and serves. Its machines then reboot, and it must serve again.
In the control its nodes are only stopped and started. With --two-copies, the roll itself is never renewed."""

import sys
import time

from kit import CONTROL, Fleet, ask, end, reply, shards, tool, until

PORTS = list(range(9000, 9012))
with Fleet() as fleet:
    fleet.create(PORTS, "--replicas", 1 if "--two-copies" in sys.argv else 2, "--shards", 3)
    seed = shards()[0, 5460][0]
    rack = PORTS[seed % 3 :: 3]
    assert ask(seed, "SET", "b", "kept") == "OK"
    time.sleep(1)
    fleet.kill([port for port in PORTS if port not in rack])
    time.sleep(2)
    for _ in range(2):
        tool(
            "recover",
            f"127.0.0.1:{seed}",
            "--yes",
            "--timeout",
            4,
            "--gone",
            ",".join(f"127.0.0.1:{port}" for port in PORTS if port not in rack),
        )
    time.sleep(3)
    assert ask(seed, "GET", "b") == "kept"
    fleet.kill(rack, 15, power=not CONTROL)
    fleet.start(rack)
    end(until(lambda: reply(seed, "GET", "b") == "kept", 15), f"GET gives {reply(seed, 'GET', 'b')!r}")
