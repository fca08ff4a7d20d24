"""What a scenario works with: a cluster whose shard 0 is large, and a record of timed spans."""

import contextlib
import os
import shutil
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from typing import Any

from harness import Cluster, Node, wait_until

from .ballast import PATIENCE
from .machines import RACKS, Machines


@dataclass
class Span:
    """In Unix time."""

    name: str
    start: float
    end: float = 0
    note: str = ""


def gigabytes(node: Node, pattern: str = "*") -> float:
    """Of the node's files."""
    total = 0
    for path in node.dir.glob(pattern):
        with contextlib.suppress(FileNotFoundError):
            total += path.stat().st_blocks * 512
    return total / 1e9


def files(node: Node) -> str:
    return f"{gigabytes(node, 'snapshot'):.2f} GB of snapshot and {gigabytes(node, 'log-*'):.2f} GB of log"


def until(condition: Callable[[], Any], what: str) -> Any:
    return wait_until(condition, what, PATIENCE)


@dataclass
class LargeShard:
    """The other shards are empty. They vote, and can lend replicas."""

    cluster: Cluster
    machines: Machines
    gigabytes: float
    spans: list[Span] = field(default_factory=list)

    @contextlib.contextmanager
    def timed(self, name: str) -> Iterator[Span]:
        """The report gives the clients' latency and longest outage during each span."""
        span = Span(name, time.time())
        yield span
        span.end = time.time()
        self.spans.append(span)
        print(f"{name}: {span.end - span.start:.2f} s {span.note}", flush=True)

    def writable(self) -> bool:
        primary = self.cluster.primary()
        return primary.running and primary.call("SET", self.cluster.key(0, "probe"), 1, timeout=5) == "OK"

    def add_spare(self) -> Node:
        """In a rack that has no copy of the shard."""
        taken = {node.rack for node in self.cluster.copies()}
        node = self.machines.add_node(
            self.cluster, next(n for n in range(RACKS, 0, -1) if f"rack-{n}" not in taken)
        )
        node.start()
        until(lambda: node.admin("NODE")["ready"], "the spare")
        return node

    def spares(self) -> list[Node]:
        used = {id for shard in self.cluster.status()["shards"] for id in shard["in_sync"]}
        return [node for node in self.cluster.nodes if node.running and node.id not in used]

    def reboot(self, node: Node) -> None:
        """Drops a stopped node's shared memory, and its files from the page cache."""
        for ring in node.settings["ring_folder"].glob("quorate-ring-*"):
            with contextlib.suppress(FileNotFoundError), ring.open("rb") as file:
                if os.fsencode(node.dir) + b"\0" in file.read(4096):
                    ring.unlink()
        for path in filter(os.path.isfile, node.dir.iterdir()):
            with path.open("rb") as file:
                os.fsync(file.fileno())
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)

    def forget(self, node: Node) -> None:
        command = "forget", self.cluster.address, node.id
        until(lambda: self.cluster.run(*command, check=False).returncode == 0, "forget")

    def wipe(self, node: Node) -> None:
        self.reboot(node)
        shutil.rmtree(node.dir)

    def bring_back(self, node: Node, name: str) -> None:
        """Times it from the start of its process until the shard has three copies in sync."""
        had, received = files(node), self.machines.received(node)
        with self.timed(name) as span:
            node.start()
            until(lambda: len(self.cluster.copies()) >= 3, "three copies")
            received = self.machines.received(node) - received
            span.note = f"with {had}; it received {received:.2f} GB and took {node.cpu_seconds():.1f} CPU-s"
        self.cluster.wait_healthy(PATIENCE)
