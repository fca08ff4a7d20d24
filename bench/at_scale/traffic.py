"""This machine's share of the load, and the history check beside it."""

import math
import time
from dataclasses import dataclass

from harness import QUORATE, BenchRun
from harness.process import Process

from .plan import Plan, sleep_until

CONNECTIONS_PER_PROCESS = 15000


@dataclass(frozen=True)
class Load:
    rate: float
    connections: int
    keys: int
    seconds: float
    at: float
    seed: int
    history: bool
    options: list[str]
    name: str = "bench"


def run(plan: Plan, load: Load) -> int:
    """The rate and the connections are totals over all generators. Each process has `keys` keys of its own."""
    if not plan.generators:
        raise SystemExit("the list of hosts has no load generator")
    each = max(1, math.ceil(load.connections / len(plan.generators) / CONNECTIONS_PER_PROCESS))
    share = each * len(plan.generators)
    command = [
        *plan.seeds,
        f"--rate={load.rate / share}",
        f"--connections={math.ceil(load.connections / share)}",
    ]
    command += [
        f"--keys={load.keys}",
        f"--duration={load.seconds}",
        f"--start-at={load.at}",
        f"--seed={load.seed}",
    ]

    processes: list[Process] = [
        BenchRun([*command, *load.options], plan.out / f"{load.name}-{host}-{time.time_ns()}")
        for host in filter(plan.here, plan.generators * each)
    ]
    if load.history and plan.keeps_history:
        name = plan.out / f"history-{time.time_ns()}"
        sleep_until(load.at)
        observe = [
            QUORATE,
            "drill",
            "observe",
            plan.seeds[0],
            f"--duration={load.seconds}",
            f"--dir={plan.data / name.name}",
        ]
        processes.append(Process(name.with_suffix(".log")))
        processes[-1].spawn(observe)

    failed = [process for process in processes if process.wait_down(None) != 0]
    for process in failed:
        print(f"failed; see {process.log_path}")
    return 1 if failed else 0
