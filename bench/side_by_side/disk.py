"""The row for what a shard's nodes write to their disks."""

import re
import statistics
import time
from pathlib import Path

from harness.process import Server as Process

from .load import Figures, Load, Setup
from .servers import Shard

RATE = 11000


class Watch:
    """Notes the time, and the bytes that a node has written, as each of its compactions ends."""

    def __init__(self, node: Process) -> None:
        self._node = node
        self._connection = node.connect(timeout=120)
        self._compacting = False
        self.ends: list[tuple[float, int]] = []

    def compacting(self) -> bool:
        before = self._compacting
        self._compacting = "aof_rewrite_in_progress:1" in self._connection.call("INFO", "persistence")
        if before and not self._compacting:
            counts = Path(f"/proc/{self._node.pid}/io").read_text()
            self.ends.append((time.time(), int(re.findall(r"(?m)^write_bytes: (\d+)", counts)[0])))
        return self._compacting

    def bytes_per_operation(self) -> float:
        if len(self.ends) < 2:
            raise RuntimeError("a node did not compact twice; raise --seconds")
        (start, low), (end, high) = self.ends[0], self.ends[-1]
        return (high - low) / (end - start) / RATE


def bytes_written(shard: Shard, setup: Setup) -> Figures:
    """Over whole cycles, so that zeros and snapshots count in their true proportion."""
    load = Load(shard, setup, f"--rate {RATE} --connections 2000 --varied-values")
    watches = [Watch(node) for node in shard.processes]
    at_once, end = 0, time.time() + setup.seconds - 1
    while time.time() < end:
        # The second look rules out a turn that passed from one copy to another during the first.
        seen = [watch for watch in watches if watch.compacting()]
        at_once = max(at_once, sum(watch.compacting() for watch in seen))
        time.sleep(0.02)
    figures = load.figures()
    return {
        "bytes/op": statistics.mean(watch.bytes_per_operation() for watch in watches),
        "compactions": sum(len(watch.ends) for watch in watches),
        "at once": at_once,
    } | {name: figures[name] for name in ("ops/cpu-s", "p50 ms", "p99 ms")}
