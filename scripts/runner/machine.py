"""How loaded the machine is."""

import os
import re
from pathlib import Path


def memory() -> tuple[int, int]:
    """The available bytes, and the total."""
    sizes = dict(re.findall(r"(\w+): +(\d+) kB", Path("/proc/meminfo").read_text()))
    return int(sizes["MemAvailable"]) << 10, int(sizes["MemTotal"]) << 10


def short_of_memory() -> bool:
    available, total = memory()
    return available < total / 4


class Gauge:
    """Each reading covers the time since the last one."""

    def __init__(self) -> None:
        self._ticks = {core: (0, 0, 0) for core in os.sched_getaffinity(0)}
        self._stalls: dict[str, int] = {}
        self.read()

    def read(self) -> str:
        return (
            f"load {os.getloadavg()[0]:.0f}, {memory()[0] >> 30} GiB free, {self._stalled()}, {self._busy()}"
        )

    def _stalled(self) -> str:
        """For how long some task waited for each resource."""
        before = self._stalls
        files = sorted(Path("/proc/pressure").glob("*"))
        self._stalls = {file.name: int(re.findall(r"total=(\d+)", file.read_text())[0]) for file in files}
        waits = (f"{name} {(total - before.get(name, 0)) // 1000}" for name, total in self._stalls.items())
        return f"ms of pressure: {' '.join(waits)}"

    def _busy(self) -> str:
        """Stolen time is that in which the host ran another virtual machine."""
        shares, stolen_ticks = [], 0
        for name, line in re.findall(r"^cpu(\d+) (.*)", Path("/proc/stat").read_text(), re.MULTILINE):
            if (core := int(name)) in self._ticks:
                ticks = [int(word) for word in line.split()[:8]]
                now = (sum(ticks), ticks[3] + ticks[4], ticks[7])
                total, idle, stolen = (new - old for new, old in zip(now, self._ticks[core]))
                self._ticks[core] = now
                shares.append(f"{core}:{100 * (total - idle) // max(total, 1)}")
                stolen_ticks += stolen
        return f"{stolen_ticks} ticks stolen, % busy: {' '.join(shares)}"
