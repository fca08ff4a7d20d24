"""How long this whole machine stops, as when its hypervisor runs something else."""

import contextlib
import os
import time
from concurrent.futures import ProcessPoolExecutor
from multiprocessing import get_context
from typing import Any

from .plan import Plan

NAP = 0.005
SHORTEST = 0.02


def late_wakings(core: int, until: float) -> list[tuple[float, float]]:
    os.sched_setaffinity(0, {core})
    with contextlib.suppress(PermissionError):  # Without that priority, a busy core looks stalled too.
        os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
    found = []
    while (began := time.time()) < until:
        time.sleep(NAP)
        if (late := time.time() - began - NAP) >= SHORTEST:
            found.append((began, late))
    return found


def measure(plan: Plan, until: float) -> None:
    if not plan.own_nodes:
        return
    began, cores = time.time(), sorted(os.sched_getaffinity(0))[:2]
    with ProcessPoolExecutor(len(cores), get_context("fork")) as pool:
        each = list(pool.map(late_wakings, cores, [until] * len(cores)))
    plan.record("stalls", {"seconds": until - began, "cores": each})


def show(records: list[Any]) -> None:
    one = [late for record in records for core in record["cores"] for _, late in core]
    both = [
        min(at + late, other_at + other_late) - max(at, other_at)
        for record in records
        for at, late in record["cores"][0]
        for other_at, other_late in record["cores"][-1]
    ]
    print(f"Stalls of servers, in {sum(record['seconds'] for record in records) / 3600:.1f} machine-hours")
    for name, lengths in (("of either of two cores", one), ("of both at once", both)):
        longest = sorted((round(late * 1000) for late in lengths if late >= SHORTEST), reverse=True)
        print(f"  {len(longest)} {name}; the longest, in ms: {longest[:8]}")
