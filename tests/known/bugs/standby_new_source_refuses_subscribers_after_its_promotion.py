"""`quorate promote` has ended, and the new source takes writes. Right: its gateway and nodes take subscribers and messages too.
The control waits 3 s after each promotion."""

import time

import kit
from regions_kit import pair, served
from standby_kit import must

with pair() as (east, west), kit.gw(east.nodes, 8990), kit.gw(west.nodes, 8991):
    refused = []
    for side, gateway in [(west, 8991), (east, 8990)] * 3:
        must("promote", side.at)
        time.sleep(3 * kit.CONTROL)
        began = time.time()
        for port in [gateway] + [n["port"] for n in side.nodes]:
            if not served(reply := kit.ask(port, "SUBSCRIBE", "fares")):
                kit.until(lambda: served(kit.ask(port, "SUBSCRIBE", "fares")), 10)
                refused.append((port, reply[:7], round(time.time() - began, 3)))
        time.sleep(1)
    kit.end(not refused, f"refusals, and their seconds: {refused}")
