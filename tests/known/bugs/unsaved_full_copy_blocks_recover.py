"""A replica with 60 MB free beside 100 MB of data takes a full copy, and cannot save it. Then its primary is lost.
Its old files are whole, so `recover` must bring the shard back. With --control the replica is restarted before the recovery."""

import contextlib
import os
import shutil
import subprocess
import time

from kit import CONTROL, C, Fleet, end, reply, shards, tool, until

NODES = list(range(9000, 9006))
FLAGS = ["--compact-after", "1mb", "--backlog-memory", "32mb", "--maxmemory", "1gb"]
with Fleet(flags=FLAGS) as fleet, contextlib.ExitStack() as stack:
    fleet.create(NODES, "--replicas", 1)
    time.sleep(1)
    primary, replica = next(copies for (first, last), copies in shards().items() if first <= 3300 <= last)
    other = next(p for p in NODES if p not in (primary, replica))
    c, value = C(primary), os.urandom(1 << 20)

    def fill():
        for n in range(100):
            c("SET", f"{{b}}{n}", value)

    def free():
        return shutil.disk_usage(folder).free >> 20

    assert c("SET", "{b}hold", "12.50") == "OK"
    fill()
    time.sleep(2)
    fleet.kill([replica], 15)
    time.sleep(2)
    for _ in range(4):
        fill()
    folder, kept = (
        fleet.root / str(replica),
        fleet.root / "kept",
    )  # The folder moves, as it is, to a small disk.
    shutil.move(folder, kept)
    folder.mkdir()
    size = sum(f.stat().st_size for f in kept.rglob("*")) + (60 << 20)
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size}", "small-disk", folder], check=True)
    stack.callback(subprocess.run, ["umount", "-l", folder])
    subprocess.run(["cp", "-a", f"{kept}/.", folder], check=True)
    fleet.start([replica])
    time.sleep(6)
    assert "taking a full copy" in (fleet.root / f"{replica}.log").read_text()
    fleet.kill([primary], power=True)
    if CONTROL:
        fleet.kill([replica])
        fleet.start([replica])
    time.sleep(4)
    for _ in range(2):
        code, said = tool(
            "recover", f"127.0.0.1:{other}", "--yes", "--timeout", 10, "--gone", f"127.0.0.1:{primary}"
        )
        print(said)
        if served := until(lambda: reply(other, "GET", "{b}hold") == "12.50", 4):
            break
    end(served, f"recover exited with {code}; {free()} MB are free; GET: {reply(other, 'GET', '{b}hold')}")
