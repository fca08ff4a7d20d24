"""A node keeps rewriting 100 MB of data that compresses very well, on a disk of 200 MB.
Right: it goes on taking writes, since its snapshot would fit many times. The control has a disk of 1 GB."""

import shutil

import kit

with (
    kit.Fleet(flags=["--compact-after", "16mb"]) as fleet,
    fleet.small_disks([9000], "1g" if kit.CONTROL else "200m"),
):
    fleet.create([9000], "--replicas", 0)
    c, replies = kit.C(9000, 60), []

    def write():
        replies.append(c("SETRANGE", f"page:{n % 400}", 0, b"a" * 250000))
        return replies[-1] == 250000

    for n in range(800):
        if not (taken := kit.until(write, 8)):
            assert replies[-1].startswith("OOM") and "disk" in replies[-1], replies[-1]
            break
    kit.end(
        taken,
        f"write {n} got {replies[-1]}, with {shutil.disk_usage(fleet.root / '9000').free >> 20} MiB free",
    )
