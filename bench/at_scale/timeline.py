"""What this machine's cores, its disks and Quorate's threads did, twenty times a second."""

import bisect
import collections
import contextlib
import os
import time
from concurrent.futures import ProcessPoolExecutor
from multiprocessing import get_context
from pathlib import Path
from typing import Any

from .plan import Plan

PERIOD = 0.05
SAMPLES_BETWEEN_SEARCHES = 20
MS_A_TICK = 1000 / os.sysconf("SC_CLK_TCK")

Times = dict[str, float]  # In milliseconds, but for the counts of cores and threads.


def machine_times(disks: list[Path]) -> Times:
    ticks = [int(word) * MS_A_TICK for word in Path("/proc/stat").read_text().split(maxsplit=9)[1:9]]
    times = {"cores": sum(ticks), "idle": ticks[3], "idle for the disk": ticks[4], "stolen": ticks[7]}
    return times | {"disk busy": sum(int(disk.read_text().split()[9]) for disk in disks)}


def process_times(process: Path) -> Times:
    """The main thread is a node's data thread, or the loop of a gateway or a generator."""
    fields = (process / "stat").read_text().rpartition(")")[2].split()
    running, queued, _ = (int(word) / 1e6 for word in (process / "schedstat").read_text().split())
    times = {"computing": int(fields[11]) * MS_A_TICK, "in the kernel": int(fields[12]) * MS_A_TICK}
    if (process / "cmdline").read_text(errors="replace").split("\0")[1:2] not in (["node"], ["gateway"]):
        return times
    return times | {"thread runs": running, "thread waits for a core": queued, "threads": time.time() * 1000}


def quorate_processes() -> list[Path]:
    found = []
    for process in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            found += [process] * ((process / "comm").read_text() == "quorate\n")
    return found


def sample(until: float) -> dict[str, list[float]]:
    """Each column has what was spent between the sample before and the one at that place of `time`."""
    with contextlib.suppress(PermissionError):
        os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
    disks = [device.parent / "stat" for device in Path("/sys/block").glob("*/device")]
    rows: list[Times] = []
    before: dict[Path, Times] = {}
    while time.time() < until:
        if len(rows) % SAMPLES_BETWEEN_SEARCHES == 0:
            processes = quorate_processes()
        now = {Path("/proc"): machine_times(disks)}
        for process in processes:
            with contextlib.suppress(OSError):
                now[process] = process_times(process)
        row: Times = collections.defaultdict(float, time=time.time())
        for source in now.keys() & before.keys():
            for name in now[source].keys() & before[source].keys():
                row[name] += now[source][name] - before[source][name]
        rows.append(row)
        before = now
        time.sleep(PERIOD)
    names = {name for row in rows for name in row}
    return {name: [round(row[name], 3 if name == "time" else 1) for row in rows] for name in names}


def measure(plan: Plan, until: float) -> None:
    if plan.me not in plan.observers:
        with ProcessPoolExecutor(1, get_context("fork")) as pool:
            columns = pool.submit(sample, until).result()
        plan.record("timeline", {"host": plan.me, "server": bool(plan.own_nodes), "columns": columns})


def describe(records: list[Any], start: float, end: float) -> str:
    """How these machines together spent that time."""
    spent: Times = collections.defaultdict(float)
    for record in records:
        moments = record["columns"]["time"]
        first, last = bisect.bisect(moments, start), bisect.bisect(moments, end)
        for name, column in record["columns"].items():
            spent[name] += sum(column[first : last + 1])
        spent["machines"] += (moments[min(last, len(moments) - 1)] - moments[max(first - 1, 0)]) * 1000
    if not spent["cores"] or not spent["threads"]:
        return "not measured"
    named = ("computing", "in the kernel", "stolen", "idle for the disk", "idle")
    spent["other programs"] = spent["cores"] - sum(spent[name] for name in named)
    cores = ", ".join(f"{spent[name] / spent['cores']:.0%} {name}" for name in (*named, "other programs"))
    runs, waits = (spent[name] / spent["threads"] for name in ("thread runs", "thread waits for a core"))
    return (
        f"cores {cores}; disk busy {spent['disk busy'] / spent['machines']:.0%}; "
        f"main threads ran {runs:.0%}, waited for a core {waits:.0%} and slept {1 - runs - waits:.0%}"
    )
