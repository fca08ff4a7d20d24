"""A shard of 0.2.0 loses power. The disk of the copy with the longest log is full, and the nodes start on this release.

The shard must serve. With --control that disk has room. It needs to mount tmpfs.

"""

import contextlib
import time

from kit import CONTROL, RELEASE_0_2_0, C, Fleet, end, reply, shards, until

NODES = [9000, 9001, 9002]
with Fleet() as fleet, fleet.small_disks(NODES, "64m"):
    fleet.binary = dict.fromkeys(NODES, RELEASE_0_2_0)
    fleet.create(NODES)
    time.sleep(8)
    ((primary, *replicas),) = shards().values()
    assert reply(primary, "SET", "trip", "riding") == "OK"
    fleet.signal(replicas, 19)
    client = C(primary)
    client.send(("SET", "unconfirmed", 1))
    time.sleep(0.03)
    fleet.kill(NODES, power=True)
    if not CONTROL:
        with (
            open(fleet.root / f"{primary}/filler", "wb", buffering=0) as filler,
            contextlib.suppress(OSError),
        ):
            while True:
                filler.write(bytes(1 << 20))
    fleet.binary = {}
    fleet.start(NODES)
    served = until(lambda: reply(replicas[0], "GET", "trip") == "riding", 15)
    end(served, f"GET gives {reply(replicas[0], 'GET', 'trip')!r}")
