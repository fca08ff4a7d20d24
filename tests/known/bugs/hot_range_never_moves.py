"""A resharding ends although clients keep writing to the range that moves.

Two shards shrink to one. Fifty connections overwrite 1,000 keys of 16 KB in the first range to move, as fast as the shard takes
them. The control sends the same load to a range that moves later. It needs valkey-benchmark, from the folder VALKEY_BIN.
"""

import json
import os
import subprocess
import time
from pathlib import Path

from kit import CONTROL, C, cluster, end, status, until

with cluster(shards=2, settings=["maxmemory=600mb"]) as (root, nodes):
    first = nodes[0]["port"]
    shard = status(first)["shards"][1]
    port = next(n["port"] for n in nodes if n["id"] == shard["primary"])
    c = C(port)
    low = 15800 if CONTROL else shard["slots"][0][0]
    tag = next(t for i in range(9999) if low <= c("CLUSTER", "KEYSLOT", t := f"{{t{i}}}") < low + 500)
    load = subprocess.Popen(
        [
            Path(os.environ["VALKEY_BIN"]) / "valkey-benchmark",
            "-p",
            str(port),
            "-c",
            "50",
            "-P",
            "4",
            "-n",
            "2000000",
            "-r",
            "1000",
            "-q",
            "SET",
            tag + "__rand_int__",
            "x" * 16000,
        ],
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
    )
    try:
        time.sleep(1)
        c("QUORATE", "RESHARD", json.dumps({"shards": 1, "confirm": True}))
        began = time.time()
        moved = until(lambda: status(first)["shards"][0]["slot_count"] > 8192, 30)
        took, running = time.time() - began, load.poll() is None
        rate = next(line for line in c("INFO", "stats").split() if line.startswith("instantaneous_ops"))
        problems = [p["text"] for p in status(first)["problems"]]
    finally:
        load.kill()
        load.wait()
    failures = (root / "cluster" / f"node-{port}.log").read_text().count("fell too far behind")
end(
    moved,
    f"first range moved: {moved}, after {took:.1f} s and {failures} failed tries; {rate}; load running: {running}; problems: {problems}",
)
