"""The command line. Run the same one on every machine: each does its own share, which may be nothing."""

import argparse
import math
import os
import socket
import sys
import time
from pathlib import Path

from . import nodes, report, series, traffic, usage
from .plan import Plan

TARGETS = (
    "all, zone=NAME[,...], rack=NAME[,...], host=NAME[,...], machines=COUNT, primaries=COUNT, "
    "or shard=NUMBER for its primary"
)


def parser() -> argparse.ArgumentParser:
    top = argparse.ArgumentParser(
        description=__doc__, epilog="FLEET_HOSTS, FLEET_ME and so on set these options too."
    )
    for name, kind, default, text in (
        (
            "hosts",
            Path,
            "hosts.txt",
            "lines of HOST [ZONE/]RACK for servers, HOST for load generators, or HOST observer",
        ),
        ("me", str, socket.gethostname(), "this machine's name in that file, or 'all' to play every part"),
        ("nodes", int, "540", "nodes in all, dealt out over the servers"),
        ("port", int, "7000", "of each machine's first node"),
        ("data", Path, "build/fleet/data", "for the nodes' folders and logs"),
        ("out", Path, "build/fleet/out", "for measurements"),
    ):
        top.add_argument(
            f"--{name}", type=kind, default=os.environ.get(f"FLEET_{name.upper()}", default), help=text
        )
    steps = top.add_subparsers(dest="step", required=True)

    def step(name: str, text: str, timed: bool = False) -> argparse.ArgumentParser:
        added = steps.add_parser(name, help=text, description=text)
        if timed:
            added.add_argument("--at", type=float, default=0, help="the Unix time at which all machines act")
        return added

    start = step("start", "start the nodes that are not running", timed=True)
    start.add_argument("--set", action="append", default=[], metavar="NAME=VALUE", help="a setting for them")
    step("create", "form the cluster, with two replicas a shard").add_argument(
        "--spares", type=int, default=0
    )
    step("stop", "stop the nodes").add_argument(
        "--wipe", action="store_true", help="kill them, and delete their data"
    )
    step("wait", "wait until every shard has all its copies").add_argument(
        "--timeout", type=float, default=300
    )

    fill = step("fill", "add data that the load leaves alone to the shards that a double fault touches most")
    fill.add_argument("fault", choices=series.DOUBLE_FAULTS, help="which must be the load's first")
    fill.add_argument("--shards", type=int, default=1)
    fill.add_argument("--gigabytes", type=float, default=17, help="for each of them")

    load = step("load", "run Tollgate's traffic to its end; it preloads before --at", timed=True)
    load.add_argument("--rate", type=float, default=2_000_000, help="in all; 0 for flat out")
    load.add_argument("--connections", type=int, default=60_000, help="in all")
    load.add_argument("--keys", type=int, default=1_000_000, help="for each generator")
    load.add_argument("--seconds", type=float, default=60, help="before any faults; 0 only preloads")
    load.add_argument("--seed", type=int, help="decides which slots are hot; by default it follows from --at")
    load.add_argument("--gateway", action="store_true", help="send it through a gateway on each generator")
    load.add_argument("--history", action="store_true", help="also record a history and check the promises")
    load.add_argument(
        "--faults", default="", metavar="NAME[*COUNT],...", help=f"in turn, from: {', '.join(series.FAULTS)}"
    )
    load.add_argument("--every", type=float, default=25, help="seconds between those faults")
    load.add_argument("options", nargs="*", help="after --, further options for quorate bench")

    fault = step("fault", "signal nodes; `mark` only notes a fault made by other means", timed=True)
    fault.add_argument("action", choices=[*nodes.SIGNALS, "mark"])
    fault.add_argument("target", help=TARGETS)
    fault.add_argument("--seconds", type=float, default=0, help="end a pause after so long")

    cost = step("usage", "measure CPU, memory, bus traffic, packets and round trips", timed=True)
    cost.add_argument("--seconds", type=int, default=10)
    step("events", "save the nodes' recent events; do it after each fault, before they are overwritten")

    merged = step("report", "merge the measurements, once every machine's --out is copied here")
    merged.add_argument("folders", nargs="+", type=Path)
    merged.add_argument(
        "--plot", type=Path, help="draw throughput and latency into this file; needs matplotlib"
    )
    merged.add_argument(
        "--between", nargs=2, type=float, default=[0, math.inf], help="the first and last second to draw"
    )
    return top


def wait_healthy(plan: Plan, timeout: float) -> None:
    began = time.time()
    while plan.status()["state"] != "ok":
        if time.time() > began + timeout:
            sys.exit(plan.ask("status"))
        time.sleep(0.25)
    print(f"healthy after {time.time() - began:.1f} s")


def main() -> None:
    given = parser().parse_args()
    if given.step == "report":
        return report.show(given.folders, given.plot, given.between)
    plan = Plan(given.hosts, given.me, given.nodes, given.port, given.data, given.out)
    if given.step == "start":
        nodes.start(plan, given.set, given.at)
    elif given.step == "stop":
        nodes.stop(plan, given.wipe)
    elif given.step == "fault":
        nodes.fault(plan, given.action, given.target, given.at, given.seconds)
    elif given.step == "usage":
        report.show_usage([usage.measure(plan, given.at, given.seconds)])
    elif given.step == "fill":
        sys.exit(traffic.fill(plan, series.double_victims(plan, given.fault), given.shards, given.gigabytes))
    elif given.step == "load":
        seed = int(given.at or time.time()) if given.seed is None else given.seed
        size = (given.rate, given.connections, given.keys, given.seconds)
        load = traffic.Load(
            *size, given.at, seed, given.history, given.options, gateway=given.gateway, prober=True
        )
        sys.exit(series.run(plan, load, series.parse(given.faults), given.every))
    elif given.step == "create" and plan.leads:
        nodes.create(plan, given.spares)
    elif given.step == "wait" and plan.leads:
        wait_healthy(plan, given.timeout)
    elif given.step == "events" and plan.leads:
        plan.record_events()
