"""Another program takes the last byte of all of a shard's disks. Deletions must go on.

With --control it leaves 8 MiB. It needs to mount tmpfs.
"""

import contextlib
import os

from kit import CONTROL, Fleet, end, reply

NODES = [9000, 9001, 9002]
with Fleet() as fleet, fleet.small_disks(NODES, "64m"):
    fleet.create(NODES)
    assert all(reply(9000, "SET", f"key{n}", "x" * 1000) == "OK" for n in range(3000))
    for port in NODES:
        with open(fleet.root / f"{port}/filler", "wb", buffering=0) as filler:
            with contextlib.suppress(OSError):
                while True:
                    filler.write(bytes(1 << 20))
            if CONTROL:
                os.ftruncate(filler.fileno(), filler.tell() - (8 << 20))
    refusal = next((got for n in range(1000) if (got := reply(9000, "DEL", f"key{n}")) != 1), None)
    end(refusal is None, f"DEL gives {refusal or 1!r}")
