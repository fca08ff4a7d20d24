"""load[:CORES] stops a replica, drops its files from the cache, and times how long it takes to read them."""

import os
import re
import time
from pathlib import Path

from ..ballast import PATIENCE
from ..shard import LargeShard, files, until


def run(shard: LargeShard, cores: str = "4") -> None:
    node = shard.cluster.replicas()[-1]
    node.terminate()
    shard.reboot(node)
    time.sleep(1)
    loads, usual = node.log().count("loaded shard"), node.wrapper
    node.wrapper = [
        *usual,
        "taskset",
        "-c",
        ",".join(map(str, sorted(os.sched_getaffinity(0))[-int(cores) :])),
    ]
    with shard.timed(f"load:{cores}") as span:
        node.start(wait=False)
        until(lambda: node.log().count("loaded shard") > loads, "the load")
        peak = (
            int(re.findall(r"VmHWM:\s*(\d+)", Path(f"/proc/{node.pid}/status").read_text())[0]) * 1024 / 1e9
        )
        rate = shard.gigabytes / (time.time() - span.start)
        span.note = (
            f"for {files(node)}: {rate:.2f} GB/s, {node.cpu_seconds():.1f} CPU-s, {peak:.2f} GB at most"
        )
    node.wrapper = usual
    for thread in Path(f"/proc/{node.pid}/task").iterdir():
        os.sched_setaffinity(int(thread.name), os.sched_getaffinity(0))
    shard.cluster.wait_healthy(PATIENCE)
