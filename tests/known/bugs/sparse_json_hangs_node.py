"""cjson.encode of a sparse array must be stopped at the script's limits, like any other work.

A script allows sparse arrays with a ratio of 1,000, which the node accepts, and encodes 500,000 values whose indexes
are 1,000 apart. It must get a reply within 10 s, without the node taking far more than a script's 128 MiB.
With --control the indexes are 2 apart. Where the fault shows, one node takes about 2 GB.
"""

import os
import signal
import tempfile
import time

from kit import CONTROL, C, cluster, end, owner, until

SCRIPT = """
cjson.encode_sparse_array(false, 1000)
local seen = {}
for i = 1, 500000 do seen[i * ARGV[1]] = 1 end
return #cjson.encode(seen)"""

with (
    tempfile.TemporaryDirectory(dir="/dev/shm") as rings,
    cluster(shards=1, settings=[f"ring-folder={rings}"]) as (root, nodes),
):
    primary, replicas = owner(nodes, "trip:1")
    c, began = C(primary["port"], 75), time.time()
    try:
        reply = c("EVAL", SCRIPT, 1, "trip:1", 2 if CONTROL else 1000)
    except OSError as error:
        reply = repr(error)
    took = time.time() - began
    leader = owner(replicas + nodes, "trip:1")[0]
    try:
        peak = next(
            int(line.split()[1]) >> 10
            for line in open(f"/proc/{primary['pid']}/status")
            if line.startswith("VmHWM")
        )
        answers = until(lambda: C(primary["port"], 1)("PING") == "PONG", 3)
        os.kill(primary["pid"], signal.SIGKILL)
    except (OSError, StopIteration):
        peak, answers = 0, False
    end(
        took < 10 and answers and peak < 700,
        f"After {took:.1f} s: {reply}. The node's peak: {peak} MiB. It answers PING: {answers}. It was replaced: {leader != primary}",
    )
