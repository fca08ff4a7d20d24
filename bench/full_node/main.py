"""Fills a shard to its limit, strains it, and prints each node's peak memory.

here    runs three nodes and a gateway on this machine, under limits that they believe and nothing enforces.
watch   runs one node on a small machine, whose whole memory is a real limit, and prints the machine's peaks.
strain  strains nodes that run elsewhere, by their addresses.
"""

import argparse
import contextlib
import subprocess
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

from harness import Bench, Ports

from . import usage
from .flood import REQUESTS, flood
from .local import LocalShard, Peak
from .shard import Shard, repeating

CHURN = ["fill:150", "churn:1500", "churn:20000", "churn:400"]
FLOODS = [f"flood:{kind}" for kind in REQUESTS]
ANYWHERE = [*CHURN, "compact", *FLOODS, "huge"]
ONLY_HERE = ["copy", "restart", "pause", *(f"gateway:{kind}" for kind in REQUESTS), "logger"]
UNDER_OVERWRITES = {"compact", "copy", "logger", "restart", "pause", "write"}


def strain(shard: Shard, name: str, argument: str, clients: int) -> None:
    def churn() -> None:
        shard.thin(0.6)
        shard.fill(int(argument))

    def flood_both() -> None:
        primary = shard.primary()
        for address in primary, next(other for other in shard.addresses if other != primary):
            flood(shard, address, argument, clients)

    def write() -> None:
        time.sleep(float(argument))
        shard.wait_in_sync()

    strains: dict[str, Callable[[], None]] = {
        "drivers": shard.load_drivers,
        "fill": lambda: shard.fill(int(argument)),
        "churn": churn,
        "compact": shard.compact,
        "flood": flood_both,
        "huge": shard.ask_for_much,
        "write": write,
    }
    if isinstance(shard, LocalShard):
        local: LocalShard = shard
        strains |= {
            "copy": lambda: local.restart(empty=True),
            "logger": local.lose_two,
            "restart": lambda: local.restart(empty=False),
            "pause": local.pause,
            "gateway": lambda: flood(local, local.gateway.address, argument, clients),
        }
    with repeating(shard.overwrite) if name in UNDER_OVERWRITES else contextlib.nullcontext():
        strains[name]()


def run(shard: Shard, folder: Path, options: argparse.Namespace) -> int:
    """A light load checks its answers throughout, and the copies must end up identical."""
    over = False
    shard.leave_a_little_room()
    with contextlib.closing(Bench(shard.addresses, folder, shard.env, rate=500, duration=86400)) as load:
        load.wait_running()
        for step in options.strains:
            name, _, argument = step.partition(":")
            if name not in ("drivers", "fill", "churn"):
                shard.leave_a_little_room()
            shard.counts.clear()
            start = time.monotonic()
            unmeasured = contextlib.nullcontext(list[Peak]())
            with shard.measured() if isinstance(shard, LocalShard) else unmeasured as peaks:
                strain(shard, name, argument, options.clients)
            counts = ", ".join(f"{count} {what}" for what, count in shard.counts.items())
            took = f"{time.monotonic() - start:4.0f} s, data at {shard.fullness():.0%} of maxmemory"
            print(f"{time.strftime('%T')} {step:18} {took}; {counts}", flush=True)
            if parts := shard.budget():
                print(
                    "    at the end:",
                    ", ".join(f"{part} {size >> 20}" for part, size in parts.items()),
                    "MiB",
                )
            for peak in peaks:
                over |= sum(peak.use.values()) > peak.limit
                if peak.who != "gateway" or name == "gateway":
                    print(f"    {peak.who} {usage.describe(peak.use, peak.limit)}", flush=True)
        report = load.finish()
    shard.wait_identical()
    print(f"The copies are identical, and {report['operations']} checked operations had no wrong answer.")
    print(f"Their errors: {report['errors_by_cause']}")
    return int(over)


def watch(command: list[str]) -> int:
    """Prints the worst of every two seconds."""
    limit = usage.sizes_in("/proc/meminfo")["MemTotal"]
    with subprocess.Popen(command) as node:
        while node.poll() is None:
            samples, end = [], time.monotonic() + 2
            with contextlib.suppress(KeyError):  # It has ended.
                while time.monotonic() < end:
                    samples.append(usage.of_machine(node.pid))
                    time.sleep(0.02)
            worst: usage.Usage = max(samples, key=lambda sample: sum(sample.values()), default={})
            print(time.strftime("%T"), "peak", usage.describe(worst, limit), flush=True)
    print(time.strftime("%T"), f"The node ended with status {node.returncode}")
    return int(node.returncode != 0)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    modes = parser.add_subparsers(dest="mode", required=True)
    modes.add_parser("watch").add_argument("command", nargs=argparse.REMAINDER, help="quorate node ...")
    here, elsewhere = modes.add_parser("here"), modes.add_parser("strain")
    here.add_argument("--megabytes", type=int, default=4096, help="each node's memory; default 4096")
    here.add_argument("--maxmemory", default="auto", help="the nodes' setting; default auto")
    here.add_argument("--tls", action="store_true", help="for clients and replication")
    elsewhere.add_argument("--nodes", required=True, help="the three addresses, with commas between them")
    elsewhere.add_argument("--tls-ca-file", help="use TLS, and trust this authority")
    for mode, usual in (here, ANYWHERE + ONLY_HERE), (elsewhere, ANYWHERE):
        mode.add_argument("--clients", type=int, default=3000, help="in a flood; default 3000")
        text = f"also `drivers` and `write:SECONDS`; default: {' '.join(usual)}"
        mode.add_argument("strains", nargs="*", default=usual, help=text)
    options = parser.parse_args()
    if options.mode == "watch":
        return watch(options.command)
    with tempfile.TemporaryDirectory(prefix="quorate-memory-") as name:
        folder = Path(name).resolve()
        if options.mode == "strain":
            return run(Shard(options.nodes.split(","), options.tls_ca_file), folder, options)
        with contextlib.closing(Ports()) as ports:
            shard = LocalShard(folder, ports, options.megabytes << 20, options.maxmemory, options.tls)
            with contextlib.closing(shard.cluster):
                shard.start()
                return run(shard, folder, options)
