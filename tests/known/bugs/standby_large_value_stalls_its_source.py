"""A source sends one value of 400 MiB to its standby, while a client writes to a small key.
Right: no write of that client waits for 0.3 s. The control writes as much in values of 1 MiB."""

import os
import time

import kit
from standby_kit import EAST, pair
from tools_kit import fill

ROOM = ["maxmemory=2gb"]
with pair(east_settings=ROOM, west_settings=ROOM, replicas=0):
    writer, other, size = kit.C(EAST, 100), kit.C(EAST, 100), 1 if kit.CONTROL else 400
    fill(writer, [("SET", "large", os.urandom(1 << 20) * size)] * (400 // size), 4)
    writer.send(("WAITSTANDBY", 90000))
    worst = 0
    while not writer.ready(0.02):
        began = time.time()
        other("INCR", "small")
        worst = max(worst, time.time() - began)
    assert writer.read() == 1
kit.end(worst < 0.3, f"a small write waited {worst:.1f} s")
