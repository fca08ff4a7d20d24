"""The command line: runs the chosen rows on each server in turn, and prints medians and ranges."""

import argparse
import contextlib
import fnmatch
import json
import multiprocessing
import os
import shutil
import signal
import statistics
import sys
import tempfile
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path
from unittest import mock

from harness import QUORATE, Ports, wait_until
from harness.cluster import remove_rings

from .load import Figures, Setup
from .rows import ROWS, Row
from .servers import SHARDS, Server


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description="Compares servers, each as a primary with two replicas, in alternating runs.",
        epilog="Rows: " + " ".join(row.name for row in ROWS),
    )
    parser.add_argument(
        "rows", nargs="+", metavar="ROW", help="a row's name, or a pattern such as 'set-*' or '*'"
    )
    parser.add_argument(
        "--server",
        action="append",
        type=Server.parse,
        metavar="NAME=PROGRAM[,SETTING=VALUE...]",
        help="may be repeated; by default build/quorate, and valkey-server and redis-server from PATH",
    )
    parser.add_argument("--alone", action="store_true", help="run only the first server")
    parser.add_argument("--seconds", type=float, default=3, help="of each measured run (default 3)")
    parser.add_argument("--repeats", type=int, default=3, help="runs of each server (default 3)")
    parser.add_argument("--keys", type=int, default=1000000, help="drivers and trips (default 1000000)")
    parser.add_argument("--threads", type=int, default=4, help="of the load generator (default 4)")
    parser.add_argument(
        "--lanes",
        type=int,
        default=1,
        help="rows that run at once, each on its share of the cores (default 1)",
    )
    parser.add_argument(
        "--profile", metavar="FOLDER", help="keep a perf profile of each row and server there"
    )
    parser.add_argument("--json", metavar="FILE", help="write every run's figures there")
    return parser.parse_args()


def default_servers() -> list[Server]:
    others = {
        "valkey": "valkey-server",
        "redis": "redis-server",
        "floor": str(Path(QUORATE).with_name("floor_server")),
    }
    found = [f"{name}={program}" for name, program in others.items() if shutil.which(program)]
    return [Server.parse(text) for text in (f"quorate={QUORATE}", *found)]


def run_once(row: Row, server: Server, setup: Setup) -> Figures:
    with (
        tempfile.TemporaryDirectory(prefix="quorate-compare-") as folder,
        contextlib.closing(Ports()) as ports,
    ):
        shard = SHARDS[server.kind](server, Path(folder), ports, row.layout)
        delay = row.layout.sync_delay_us
        slow_disk = {"LD_PRELOAD": str(Path(QUORATE).with_name("slow_sync.so")), "SLOW_SYNC_US": str(delay)}
        if delay and not Path(slow_disk["LD_PRELOAD"]).exists():
            sys.exit(f"{row.name} needs: cmake --build build --target slow_sync")
        try:
            with mock.patch.dict(os.environ, slow_disk if delay else {}):
                for process in shard.processes:
                    process.start()
            shard.form()
            wait_until(shard.in_sync, "the replicas")
            return row.measure(shard, setup)
        finally:
            for process in shard.processes:
                process.kill()
            remove_rings(folder)


def number(value: float) -> str:
    return f"{value:.0f}" if value >= 100 else f"{value:.3g}"


def show(row: str, runs: dict[Server, list[Figures]]) -> None:
    """The first figure gets its range, and the first server's ratio to each of the others."""
    medians = {
        server: {name: statistics.median(run[name] for run in done) for name in done[0]}
        for server, done in runs.items()
        if done
    }
    print(row)
    for server, figures in medians.items():
        (headline, value), *rest = figures.items()
        values = [run[headline] for run in runs[server]]
        first = next(iter(medians))
        ratio = "" if server == first else f"{first.name} is {medians[first][headline] / value:.2f}x"
        spread = f"({number(min(values))}-{number(max(values))})"
        details = "  ".join(f"{number(figure):>8} {name}" for name, figure in rest)
        print(
            f"  {server.name:<10} {number(value):>8} {headline} {spread:<18} {details}  {ratio}".rstrip(),
            flush=True,
        )


def run_row(servers: list[Server], arguments: argparse.Namespace, name: str) -> dict[Server, list[Figures]]:
    """A run that fails is reported, and left out."""
    row = next(row for row in ROWS if row.name == name)
    runs: dict[Server, list[Figures]] = {
        server: [] for server in servers if row.floor or server.kind != "floor"
    }
    for server in list(runs) * arguments.repeats:
        profile = arguments.profile and f"{arguments.profile}/{name}.{server.name}.perf"
        setup = Setup(arguments.seconds, arguments.keys, arguments.threads, profile)
        try:
            runs[server].append(run_once(row, server, setup))
        except (RuntimeError, AssertionError, OSError) as error:
            print(f"{name} failed on {server.name}: {error}", file=sys.stderr)
    return runs


def open_lanes(count: int) -> ProcessPoolExecutor:
    """Each worker keeps to cores of its own, as do the servers and the load that it starts."""
    cores = sorted(os.sched_getaffinity(0))
    if not 1 <= count <= len(cores):
        sys.exit(f"--lanes must be from 1 to {len(cores)}, the number of cores")
    context = multiprocessing.get_context("fork")
    shares = context.SimpleQueue()
    for lane in range(count):
        shares.put(cores[lane * len(cores) // count : (lane + 1) * len(cores) // count])
    return ProcessPoolExecutor(count, context, lambda: os.sched_setaffinity(0, shares.get()))


def main() -> None:
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    arguments = parse_arguments()
    servers = (arguments.server or default_servers())[: 1 if arguments.alone else None]
    names: list[str] = []
    for pattern in arguments.rows:
        if not (matches := fnmatch.filter((row.name for row in ROWS), pattern)):
            sys.exit(f"no row matches {pattern}; --help lists them")
        names += [name for name in matches if name not in names]
    if arguments.profile:
        Path(arguments.profile).mkdir(parents=True, exist_ok=True)

    results, failed = {}, False
    with open_lanes(arguments.lanes) as lanes:
        run = partial(run_row, servers, arguments)
        finished = lanes.map(run, names) if arguments.lanes > 1 else map(run, names)
        for name, runs in zip(names, finished, strict=True):
            show(name, runs)
            failed |= any(len(done) < arguments.repeats for done in runs.values())
            results[name] = {server.name: done for server, done in runs.items()}
            if arguments.json:
                Path(arguments.json).write_text(json.dumps(results, indent=1) + "\n")
    sys.exit(1 if failed else 0)
