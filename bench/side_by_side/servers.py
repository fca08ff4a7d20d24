"""The server under test: a primary and two replicas, or a few such shards, fresh for every run."""

import shutil
import subprocess
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path

from harness import Cluster, Connection, Peer, Ports, form_cluster
from harness.process import Server as Process


@dataclass(frozen=True)
class Server:
    name: str
    program: str
    kind: str  # quorate, peer or floor
    settings: tuple[tuple[str, str], ...] = ()

    @staticmethod
    def parse(text: str) -> "Server":
        """From NAME=PROGRAM[,SETTING=VALUE...]"""
        name, _, rest = text.partition("=")
        given, *settings = rest.split(",")
        program = shutil.which(given)
        if program is None:
            raise SystemExit(f"--server {text}: no such program. Expected NAME=PROGRAM[,SETTING=VALUE...]")
        version = subprocess.run([program, "--version"], capture_output=True, text=True).stdout.split()[0]
        kind = version if version in ("quorate", "floor") else "peer"
        pairs = [setting.partition("=")[::2] for setting in settings]
        return Server(name, str(Path(program).absolute()), kind, tuple(pairs))


@dataclass(frozen=True)
class Layout:
    shards: int = 1  # They share the machine and its disk.
    peer_syncs: bool = False  # Whether a peer syncs a log before every reply.
    gateway: bool = False  # Whether Quorate's clients go through a gateway, whose time then counts too.
    sync_delay_us: int = 0  # Added to every sync of every server.


class Shard:
    """Subclasses know how to lay out, start and join its processes."""

    def __init__(self, server: Server, folder: Path, ports: Ports, layout: Layout) -> None:
        self.server = server
        self.layout = layout
        self.folder = folder
        self.processes = self.lay_out(ports)
        self.primary = self.processes[0]

    def lay_out(self, ports: Ports) -> Sequence[Process]:
        raise NotImplementedError

    def form(self) -> None:
        """Makes a cluster of the running processes."""

    def rejoin(self, process: Process) -> None:
        """Makes a process that has lost its data a replica again."""

    def in_sync(self) -> bool:
        return True

    def address(self) -> str:
        """Where the load goes."""
        return self.primary.address

    def running(self) -> list[Process]:
        return [process for process in self.processes if process.running]

    def at_rest(self) -> bool:
        answers = (str(process.call("INFO", timeout=120)) for process in self.running())
        return not any("aof_rewrite_in_progress:1" in answer for answer in answers)

    def connect(self) -> Connection:
        return self.primary.connect(timeout=120)

    def cpu_seconds(self) -> float:
        """Of all threads of all the processes, in user space and in the kernel."""
        return sum(process.cpu_seconds() for process in self.running())

    def primary_memory(self) -> int:
        """The primary's resident heap, and the pages that a forked child no longer shares with it."""

        def size(path: str, field: str) -> int:
            try:
                lines = Path(path).read_text().splitlines()
            except OSError:
                return 0  # The child has ended.
            return sum(int(line.split()[1]) * 1024 for line in lines if line.startswith(field))

        pid = self.primary.pid
        children = []
        if self.server.kind == "peer":  # Quorate never forks; its one child shares its address space.
            children = subprocess.run(
                ["pgrep", "-P", str(pid)], capture_output=True, text=True
            ).stdout.split()
        copied = sum(size(f"/proc/{child}/smaps_rollup", "Private_Dirty:") for child in children)
        return size(f"/proc/{pid}/status", "RssAnon:") + copied


class Floor(Peer):
    def command(self) -> list[str]:
        return [self.program, str(self.port)]


class FloorShard(Shard):
    def lay_out(self, ports: Ports) -> Sequence[Process]:
        return [Floor(self.server.program, self.folder, ports.take())]


class QuorateShard(Shard):
    def lay_out(self, ports: Ports) -> Sequence[Process]:
        self._cluster = Cluster(self.folder / "cluster", ports, dict(self.server.settings))
        self._cluster.program = self.server.program
        return [self._cluster.add_node(f"rack-{n % 3}", start=False) for n in range(3 * self.layout.shards)]

    def form(self) -> None:
        self._cluster.create(shards=self.layout.shards, replicas=2)
        self.primary = self._cluster.primary()
        if self.layout.gateway:
            self.processes = [*self.processes, self._cluster.add_gateway()]

    def address(self) -> str:
        return self._cluster.gateways[0].address if self.layout.gateway else self.primary.address

    def in_sync(self) -> bool:
        return all(len(run) == 2 + 3 for run in self.primary.call("CLUSTER", "SLOTS", timeout=120))


class PeerShard(Shard):
    def lay_out(self, ports: Ports) -> Sequence[Process]:
        count = 3 * self.layout.shards
        first, settings = ports.take(count), dict(self.server.settings)
        if self.layout.peer_syncs:
            settings |= {"appendonly": "yes", "appendfsync": "always"}
        self._peers = [Peer(self.server.program, self.folder, first + n, **settings) for n in range(count)]
        return self._peers

    def form(self) -> None:
        form_cluster(self._peers, self.layout.shards)

    def rejoin(self, process: Process) -> None:
        assert isinstance(process, Peer)
        process.replicate(self._peers[0])

    def in_sync(self) -> bool:
        return all(peer.in_sync() for peer in self._peers)


SHARDS: dict[str, type[Shard]] = {"quorate": QuorateShard, "peer": PeerShard, "floor": FloorShard}
