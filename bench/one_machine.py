"""Clusters on this machine: a single shard, and one with default settings under Tollgate's traffic."""

import argparse
import contextlib
import signal
import sys
import tempfile
import time
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from harness import Bench, Cluster, Node, Ports
from harness.cluster import remove_rings


def parser(description: str, repeats: int) -> argparse.ArgumentParser:
    made = argparse.ArgumentParser(description=description)
    for name, default in {
        "shards": 3,
        "racks": 3,
        "rate": 50000,
        "keys": 1000000,
        "repeats": repeats,
    }.items():
        made.add_argument(f"--{name}", type=int, default=default, help=f"default {default}")
    made.add_argument("--connections", type=int, default=0, help="by default, one for every 50 ops/s")
    made.add_argument("--hosts", type=int, default=1, help="host labels in each rack; default 1")
    made.add_argument("--zones", type=int, default=0, help="deal the racks among so many; default none")
    made.add_argument("--gateway", action="store_true", help="send the traffic through one")
    made.add_argument("--program", help="another executable for the nodes, such as an earlier release")
    made.add_argument("--dir", help="a new folder in which to leave the nodes' logs")
    return made


@contextlib.contextmanager
def new_cluster(
    arguments: argparse.Namespace, wrapper: Callable[[int], list[str]] = lambda port: []
) -> Iterator[tuple[Cluster, str, Path]]:
    """Gives the harness's Cluster, the address for its clients, and a folder for their files."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    with contextlib.ExitStack() as cleanup:
        folder = Path(arguments.dir or cleanup.enter_context(tempfile.TemporaryDirectory(prefix="quorate-")))
        cleanup.callback(remove_rings, folder)
        ports = cleanup.enter_context(contextlib.closing(Ports()))
        cluster = cleanup.enter_context(contextlib.closing(Cluster(folder / "cluster", ports)))
        cluster.program = arguments.program or cluster.program
        for index in range(3 * arguments.shards):
            host = f"host-{index % (arguments.racks * arguments.hosts) + 1}"
            rack = index % arguments.racks
            zone = {"zone": f"zone-{rack % arguments.zones + 1}"} if arguments.zones else {}
            node = cluster.add_node(f"rack-{rack + 1}", start=False, host=host, **zone)
            node.wrapper = wrapper(node.port)
        cluster.start()
        cluster.run("create", "--shards", arguments.shards, *(node.address for node in cluster.nodes))
        for node in cluster.nodes[:: len(cluster.nodes) // 30 + 1]:  # Asking 1,500 nodes takes minutes.
            while node.admin("STATUS")["state"] != "ok":
                time.sleep(0.1)
        yield cluster, cluster.add_gateway().address if arguments.gateway else cluster.address, folder


@contextlib.contextmanager
def running_load(arguments: argparse.Namespace, address: str, folder: Path) -> Iterator[Bench]:
    options = {name: getattr(arguments, name) for name in ("rate", "keys", "connections")}
    with contextlib.closing(Bench([address], folder, threads=4, duration=86400, **options)) as traffic:
        traffic.wait_running()
        yield traffic


@contextlib.contextmanager
def loaded_cluster(arguments: argparse.Namespace) -> Iterator[tuple[Cluster, Bench]]:
    """Gives the harness's Cluster and Bench, once the keys are loaded."""
    with (
        new_cluster(arguments) as (cluster, address, folder),
        running_load(arguments, address, folder) as load,
    ):
        yield cluster, load


@contextlib.contextmanager
def one_shard(ack_after: str, **settings: object) -> Iterator[Cluster]:
    with tempfile.TemporaryDirectory() as folder, contextlib.ExitStack() as cleanup:
        cleanup.callback(remove_rings, folder)
        ports = cleanup.enter_context(contextlib.closing(Ports()))
        cluster = cleanup.enter_context(
            contextlib.closing(Cluster(Path(folder, "c"), ports, {"ack_after": ack_after} | settings))
        )
        for rack in range(3):
            cluster.add_node(f"rack-{rack}", start=False)
        cluster.start()
        cluster.create(1, 2)
        yield cluster


def restart_together(cluster: Cluster, nodes: Sequence[Node], program: str | None = None) -> None:
    """Each starts again once it has stopped, as under systemd. Returns when the cluster is at full strength."""

    def restart(node: Node) -> None:
        assert node.terminate() == 0
        node.program = program or node.program
        node.start()

    with ThreadPoolExecutor(len(nodes)) as threads:
        list(threads.map(restart, nodes))
    for node in nodes:
        cluster.run("wait", node.address, timeout=1800)


def worst_outage(report: dict[str, Any], start: float, end: float) -> float:
    """The longest write outage, in ms, that began between two Unix times; 0 if none reached 20 ms."""
    outages = (outage for shard in report["shards"] for outage in shard["outages"])
    began = report["start_unix_s"]
    return max((outage["ms"] for outage in outages if start <= began + outage["at_s"] < end), default=0)


def totals(report: dict[str, Any]) -> str:
    return f"{report['ops_per_second']:.0f} ops/s; errors: {report['errors_by_cause']}; checks: {report['checks']}"
