"""This machine's share of the load, and the history check beside it."""

import math
import subprocess
import time
from dataclasses import dataclass

from .plan import QUORATE, Plan, sleep_until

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
        QUORATE,
        "bench",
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

    processes = {}
    for host in filter(plan.here, plan.generators * each):
        name = plan.out / f"{load.name}-{host}-{time.time_ns()}"
        with open(f"{name}.log", "w") as log:
            processes[name] = subprocess.Popen(
                [*command, f"--report={name}.json", *load.options], stdout=log, stderr=log
            )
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
        with open(f"{name}.log", "w") as log:
            processes[name] = subprocess.Popen(observe, stdout=log, stderr=log)

    failed = [name for name, process in processes.items() if process.wait() != 0]
    for name in failed:
        print(f"failed; see {name}.log")
    return 1 if failed else 0
