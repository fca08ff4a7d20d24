"""This machine's share of the load, and the history check beside it."""

import contextlib
import math
import re
import time
import urllib.request
from dataclasses import dataclass

from harness import QUORATE, BenchRun, wait_until
from harness.bench import prober_options
from harness.process import Process

from .plan import Plan, sleep_until

CONNECTIONS_PER_PROCESS = 15000
SLOTS_OF_A_SHARD = 91  # Of one among 180.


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
    gateway: bool = False
    prober: bool = False


def start_gateway(plan: Plan, port: int) -> Process:
    """It logs in with QUORATE_PASSWORD, as the load does."""
    gateway = Process(plan.out / f"gateway-{plan.me}-{port}.log")
    gateway.spawn([QUORATE, "gateway", f"--port={port}", f"--join={','.join(plan.seeds)}"])

    def ready() -> bool:
        with contextlib.suppress(OSError), urllib.request.urlopen(f"http://127.0.0.1:{port}/ready"):
            return True
        return False

    wait_until(ready, "the gateway to be ready")
    return gateway


def record_gateway(plan: Plan, port: int) -> None:
    with urllib.request.urlopen(f"http://127.0.0.1:{port}/metrics") as page:
        figures = re.findall(r"^quorate_gateway_(\S+_total\S*) (\S+)$", page.read().decode(), re.MULTILINE)
    plan.record("gateway", {name: round(float(value)) for name, value in figures})


def fill(plan: Plan, doomed: set[str], count: int, gigabytes: float) -> int:
    """Fills the shards that have most copies at these addresses. Every generator writes a part of each."""
    here = list(filter(plan.here, plan.generators))
    if not here:
        return 0
    status = plan.status()
    lost = {node["id"] for node in status["nodes"] if node["address"] in doomed}
    # Among equals the last shards come first, since the faults of one primary choose those.
    shards = sorted(status["shards"][::-1], key=lambda shard: -len(lost.intersection(shard["in_sync"])))[
        :count
    ]
    options = [f"--gigabytes={gigabytes / len(plan.generators)}", "--confine", "--varied-values"]
    options += ["--duration=0", "--no-read-back", "--threads=2", "--timeout=60"]
    runs = []
    for shard in shards * len(here):
        first, last = shard["slots"][0]
        slots = [f"--first-slot={first}", f"--last-slot={min(last, first + SLOTS_OF_A_SHARD - 1)}"]
        runs.append(BenchRun([*plan.seeds, *options, *slots], plan.out / f"fill-{time.time_ns()}"))
    print("filling the shards of slots", *(shard["slots"][0][0] for shard in shards))
    return max(abs(each.wait_down(None)) for each in runs)


def run(plan: Plan, load: Load) -> int:
    """The rate and the connections are totals over all generators. Each process has `keys` keys of its own."""
    if not plan.generators:
        raise SystemExit("the list of hosts has no load generator")
    each = max(1, math.ceil(load.connections / len(plan.generators) / CONNECTIONS_PER_PROCESS))
    share = each * len(plan.generators)
    command = [
        f"--rate={load.rate / share}",
        f"--connections={math.ceil(load.connections / share)}",
    ]
    command += [
        f"--keys={load.keys}",
        f"--duration={load.seconds}",
        f"--start-at={load.at}",
        f"--seed={load.seed}",
    ]

    processes: list[Process] = []
    gateways: dict[int, Process] = {}
    for port, host in enumerate(filter(plan.here, plan.generators * each), plan.nodes[-1].port + 1):
        if load.gateway:
            gateways[port] = start_gateway(plan, port)
        seeds = [f"127.0.0.1:{port}"] if load.gateway else plan.seeds
        stem = plan.out / f"{load.name}-{host}-{time.time_ns()}"
        processes.append(BenchRun([*seeds, *command, *load.options], stem))
    if load.prober and load.seconds and plan.leads:
        times = [f"--duration={load.seconds}", f"--start-at={load.at}"]
        stem = plan.out / f"prober-{time.time_ns()}"
        processes.append(BenchRun([*plan.seeds, *prober_options(len(plan.nodes) // 3), *times], stem))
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
    for port, gateway in gateways.items():
        record_gateway(plan, port)
        gateway.terminate()
    for process in failed:
        print(f"failed; see {process.log_path}")
    return 1 if failed else 0
