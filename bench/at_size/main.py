"""Fills one shard with Tollgate's data, and runs scenarios under checked load. It needs root."""

import argparse
import contextlib
import importlib
import math
import pkgutil
import shutil
import signal
import statistics
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

from harness import Bench, Cluster, Ports
from harness.network import private_network
from one_machine import totals, worst_outage

from . import ballast, scenarios
from .ballast import PATIENCE
from .machines import RACKS, Machines
from .shard import LargeShard, Span

SCENARIOS = {
    module.name.replace("_", "-"): importlib.import_module(f"{scenarios.__name__}.{module.name}")
    for module in pkgutil.iter_modules(scenarios.__path__)
}
USUAL = ["calm", "sizes", "restart:clean", "restart:kill", "restart:empty", "depose", "power-cut", "sizes"]
SECRETS = {"QUORATE_CLUSTER_SECRET": "a-secret-for-this-test", "QUORATE_PASSWORD": "a-password-for-this-test"}


class SamePorts(Ports):
    """Kept folders need the ports that they had, and a private network has every port free."""

    unused = 12000

    def take(self, count: int = 1) -> int:
        self.unused += count
        return self.unused - count


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__,
        epilog="scenarios:\n" + "\n".join(f"  {module.__doc__}" for module in SCENARIOS.values()),
        formatter_class=argparse.RawDescriptionHelpFormatter,
    )
    parser.add_argument(
        "steps", nargs="*", default=USUAL, metavar="SCENARIO", help=f"default {' '.join(USUAL)}"
    )
    parser.add_argument("--gigabytes", type=float, default=17, help="of keys and values (default 17)")
    parser.add_argument(
        "--busy", type=float, default=0.5, help="the most gigabytes that the traffic uses (default 0.5)"
    )
    parser.add_argument("--rate", type=int, default=11000, help="operations a second (default 11000)")
    parser.add_argument("--shards", type=int, default=3, help="all but the first are empty (default 3)")
    parser.add_argument("--replicas", type=int, default=2, help="default 2, which most scenarios need")
    parser.add_argument("--dir", help="where the nodes' folders go")
    parser.add_argument(
        "--keep",
        type=Path,
        help="a folder on the same disk: the first run saves the filled cluster there, and later runs start from it",
    )
    parser.add_argument(
        "--uncompacted", action="store_true", help="begin with the long log that filling leaves"
    )
    parser.add_argument("--logs", type=Path, help="a folder in which to leave the nodes' logs")
    parser.add_argument(
        "--program", help="another executable for the nodes and tools, such as an earlier release"
    )
    parser.add_argument("--set", action="append", default=[], metavar="SETTING=VALUE", help="for every node")
    arguments = parser.parse_intermixed_args()
    if unknown := {step.split(":")[0] for step in arguments.steps} - set(SCENARIOS):
        parser.error(f"no scenario is named {', '.join(unknown)}")
    return arguments


def start_filled(
    cluster: Cluster, arguments: argparse.Namespace, gigabytes: float, kept: Path | None
) -> None:
    if kept and kept.exists():
        ballast.copy_folders(kept, cluster.dir)
    else:
        cluster.start()
        cluster.create(arguments.shards, arguments.replicas)
        ballast.fill(cluster, gigabytes, not arguments.uncompacted)
        if not kept:
            return
        cluster.stop()
        ballast.copy_folders(cluster.dir, kept)
    cluster.start()
    cluster.wait_healthy(PATIENCE)


def latency(report: dict[str, Any], span: Span) -> tuple[float, float]:
    """The median of the writes' p99s in its tenths of a second, and its slowest request."""
    series = report["series"]
    first, last = (
        (moment - report["start_unix_s"]) * 1000 / series["interval_ms"] for moment in (span.start, span.end)
    )
    part = slice(max(0, math.floor(first)), math.ceil(last))
    p99s = [p99 for p99 in series["write_p99_ms"][part] if p99]
    return statistics.median(p99s or [0]), max(series["max_ms"][part], default=0)


def show(report: dict[str, Any], spans: list[Span]) -> None:
    print(f"{'':<28} {'seconds':>8} {'usual p99':>10} {'slowest':>8} {'outage':>7}   (ms; 0 means under 20)")
    for span in spans:
        p99, slowest = latency(report, span)
        outage = worst_outage(report, span.start - 0.1, span.end)
        print(f"{span.name:<28} {span.end - span.start:8.2f} {p99:10.2f} {slowest:8.1f} {outage:7.0f}")
    print(totals(report))


def save_logs(cluster: Cluster, folder: Path) -> None:
    folder.mkdir(parents=True, exist_ok=True)
    for log in cluster.dir.glob("*.log"):
        shutil.copy(log, folder)


def main() -> None:
    arguments = parse_arguments()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    with private_network(), contextlib.ExitStack() as cleanup:
        folder = Path(
            cleanup.enter_context(tempfile.TemporaryDirectory(prefix="quorate-", dir=arguments.dir))
        ).resolve()
        settings = dict(setting.split("=", 1) for setting in arguments.set)
        cluster = Cluster(folder / "cluster", SamePorts(), settings, dict(SECRETS))
        cleanup.callback(cluster.close)
        if arguments.logs:
            cleanup.callback(save_logs, cluster, arguments.logs)
        cluster.program = arguments.program or cluster.program
        shard = LargeShard(cluster, Machines(), arguments.gigabytes)
        for index in range((arguments.replicas + 1) * arguments.shards):
            shard.machines.add_node(cluster, index % RACKS + 1)

        start, busy = time.time(), min(arguments.busy, arguments.gigabytes / 8)
        kept = (
            arguments.keep and arguments.keep / f"{arguments.gigabytes - busy:g}-gb-{arguments.shards}-shards"
        )
        start_filled(cluster, arguments, arguments.gigabytes - busy, kept)
        options = ballast.DATA | {"rate": arguments.rate, "gigabytes": busy, "connections": 0, "threads": 2}
        traffic = Bench(
            [node.address for node in cluster.nodes], folder, cluster.env, duration=86400, **options
        )
        cleanup.callback(traffic.close)
        traffic.wait_running(PATIENCE)
        cluster.wait_healthy(PATIENCE)
        print(f"filled in {time.time() - start:.0f} s", flush=True)

        for step in arguments.steps:
            name, *words = step.split(":")
            SCENARIOS[name].run(shard, *words)
        show(traffic.finish(), shard.spans)
        ballast.check(cluster)
