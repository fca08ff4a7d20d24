"""A folder must peak at 3.5 times its data plus 1.5 GiB under the heaviest writes.

One node holds 300 MB. Two processes with 16 connections each overwrite 16 keys of 4 KB, in pipelines of 32, so the data does not grow.
The script watches the folder until two snapshots have ended, and stops early once it is 20% past the bound. It needs 3.5 GB of disk.
--control writes through a single connection.
"""

import contextlib
import multiprocessing
import os
import time

from kit import CONTROL, C, cluster, end


def size_of(folder):
    total = 0
    for entry in os.scandir(folder):
        with contextlib.suppress(OSError):
            total += entry.stat().st_blocks * 512
    return total


def overwrite(port, connections, seconds):
    batch = C.encode(*[("SET", f"hot{i % 16}", "x" * 4096) for i in range(32)])
    clients = [C(port, 30) for _ in range(connections)]
    limit = time.time() + seconds
    for c in clients:
        c.s.sendall(batch)
    while time.time() < limit:
        for c in clients:
            assert c.f.read(5 * 32) == b"+OK\r\n" * 32
            c.s.sendall(batch)


with cluster(shards=1, replicas=0, settings=["maxmemory=1gb"]) as (root, (node,)):
    c = C(node["port"])
    for i in range(0, 300_000, 1000):
        c.pipeline([("SET", f"k{j}", "v" * 1000) for j in range(i, i + 1000)])
    data = int(
        next(line for line in c("INFO", "memory").split() if line.startswith("used_memory:")).split(":")[1]
    )
    bound = 3.5 * data + 1.5 * 2**30
    writers = [
        multiprocessing.Process(target=overwrite, args=(node["port"], n, 90), daemon=True)
        for n in ([1] if CONTROL else [16, 16])
    ]
    for writer in writers:
        writer.start()
    peak, snapshots, limit = 0, [None], time.time() + 90
    try:
        while len(snapshots) < 3 and peak < 1.2 * bound and time.time() < limit:
            peak = max(peak, size_of(node["dir"]))
            with contextlib.suppress(OSError):
                if (written := os.stat(node["dir"] + "/snapshot").st_mtime_ns) != snapshots[-1]:
                    snapshots.append(written)
            time.sleep(0.02)
        unfinished = (
            os.path.getsize(node["dir"] + "/snapshot.new")
            if os.path.exists(node["dir"] + "/snapshot.new")
            else 0
        )
    finally:
        for writer in writers:
            writer.kill()
    assert peak > bound or len(snapshots) == 3, "the writes were too slow to tell"
    end(
        peak <= bound,
        f"{data >> 20} MiB of data, so a bound of {int(bound) >> 20} MiB. The folder reached {peak >> 20} MiB, "
        f"with {len(snapshots) - 1} snapshots ended and {unfinished >> 20} MiB of the next written",
    )
