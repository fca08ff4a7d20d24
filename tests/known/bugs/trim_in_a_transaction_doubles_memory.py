"""A list of 400 MB, with `maxmemory 450mb`, is trimmed to one element inside MULTI. A deletion must not take the node far above what it held.
The control trims it outside a transaction."""

import os
import time
from pathlib import Path

from kit import CONTROL, C, cluster, end


def memory(pid, field):
    """A figure of /proc/PID/status, in MiB."""
    return (
        next(int(entry.split()[1]) for entry in open(f"/proc/{pid}/status") if entry.startswith(field)) >> 10
    )


with cluster(shards=1, replicas=0, settings=["maxmemory=450mb"]) as (root, nodes):
    c = C(9000, 60)
    value = os.urandom(int(os.environ.get("SIZE", 1000)))
    for _ in range(400):
        c("RPUSH", "list", *[value] * (1_000_000 // len(value)))
    time.sleep(3)
    pid = nodes[0]["pid"]
    Path(f"/proc/{pid}/clear_refs").write_text("5")
    before = memory(pid, "VmRSS")
    began = time.time()
    trim = [["LTRIM", "list", 0, 0], ["SET", "{list}x", 1], ["EVAL", "return 1", 0]]
    got = c.pipeline(trim if CONTROL else [["MULTI"], *trim, ["EXEC"]])[-1]
    peak = memory(pid, "VmHWM")
    end(
        peak < before * 1.3,
        f"{got} after {time.time() - began:.2f} s; resident memory went from {before} MiB to a peak of {peak} MiB",
    )
