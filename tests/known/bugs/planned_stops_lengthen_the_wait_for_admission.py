"""A replica is stopped with SIGTERM and started again, up to six times in a row.
Right: it is in sync again within 6 s each time. The control stops it once."""

import signal
import time

import kit
from tools_kit import must

with kit.Fleet() as fleet:
    fleet.create([9000, 9001, 9002])
    must("wait", "127.0.0.1:9000")
    replica, waits = next(iter(kit.shards().values()))[-1], []
    while len(waits) < (1 if kit.CONTROL else 6) and max(waits, default=0) < 6:
        fleet.kill([replica], signal.SIGTERM)
        fleet.start([replica])
        began = time.time()
        must("wait", f"127.0.0.1:{replica}")
        waits.append(round(time.time() - began, 1))
kit.end(max(waits) < 6, f"the replica was in sync again after {waits} s")
