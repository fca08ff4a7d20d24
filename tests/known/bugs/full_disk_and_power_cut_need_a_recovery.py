"""A full disk cuts a write short at a shard's only copy, which later loses power. It must serve once it has room.

With --control the disk is not filled. It needs to mount tmpfs.
"""

import contextlib

from kit import CONTROL, Fleet, end, reply, until

with Fleet() as fleet, fleet.small_disks([9000], "64m"):
    fleet.create([9000], "--replicas", 0)
    assert reply(9000, "SET", "key", "kept") == "OK"
    filler = fleet.root / "9000/filler"
    with open(filler, "wb", buffering=0) as file, contextlib.suppress(OSError):
        while not CONTROL:
            file.write(bytes(1 << 20))
    for n in range(10):
        if reply(9000, "SET", n, "x" * 300_000) != "OK":
            break
    fleet.kill([9000], power=True)
    filler.unlink()
    fleet.start([9000])
    end(until(lambda: reply(9000, "GET", "key") == "kept", 30), f"GET gives {reply(9000, 'GET', 'key')!r}")
