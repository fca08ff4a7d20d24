"""One shard of the server under test: a primary and two replicas, fresh for every run."""

import shutil
import subprocess
import time
from dataclasses import dataclass
from pathlib import Path

from harness import Connection, wait_until


@dataclass(frozen=True)
class Server:
    name: str
    program: str
    kind: str  # quorate, peer or floor
    settings: tuple[str, ...] = ()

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
        words = [word for setting in settings for word in f"--{setting}".split("=", 1)]
        return Server(name, str(Path(program).absolute()), kind, tuple(words))


class Shard:
    """The processes on `port` and the ports after it. Subclasses know how to start and join them."""

    size = 3

    def __init__(self, server: Server, folder: Path, port: int) -> None:
        self.server = server
        self.folder = folder
        self.ports = list(range(port, port + self.size))
        self.primary = port
        self.processes: dict[int, subprocess.Popen[bytes]] = {}

    def arguments(self, port: int) -> list[str]:
        return [str(port)]

    def form(self) -> None:
        """Makes a cluster of the running processes."""

    def rejoin(self, port: int) -> None:
        """Makes a process that has lost its data a replica again."""

    def in_sync(self) -> bool:
        return True

    def at_rest(self) -> bool:
        return not any("aof_rewrite_in_progress:1" in self.call(port, "INFO") for port in self.processes)

    def start(self, port: int) -> None:
        (self.folder / str(port)).mkdir(exist_ok=True)
        with (self.folder / f"{port}.log").open("ab") as log:
            command = [self.server.program, *self.arguments(port), *self.server.settings]
            self.processes[port] = subprocess.Popen(
                command, stdout=log, stderr=log, cwd=self.folder / str(port)
            )
        wait_until(lambda: self.call(port, "PING"), f"{self.server.name} to start")

    def kill(self, port: int) -> None:
        process = self.processes.pop(port)
        process.kill()
        process.wait()

    def lose_data(self, port: int) -> None:
        shutil.rmtree(self.folder / str(port))

    def connect(self) -> Connection:
        return Connection("127.0.0.1", self.primary, timeout=120)

    def call(self, port: int, *command: object) -> str:
        with Connection("127.0.0.1", port, timeout=120) as connection:
            return str(connection.call(*command))

    def cpu_seconds(self) -> float:
        """Of all threads of all the processes, in user space and in the kernel."""
        return sum(time.clock_gettime(~process.pid << 3 | 2) for process in list(self.processes.values()))

    def primary_memory(self) -> int:
        """The primary's resident heap, and the pages that a forked child no longer shares with it."""

        def size(path: str, field: str) -> int:
            try:
                lines = Path(path).read_text().splitlines()
            except OSError:
                return 0  # The child has ended.
            return sum(int(line.split()[1]) * 1024 for line in lines if line.startswith(field))

        pid = self.processes[self.primary].pid
        children = []
        if self.server.kind == "peer":  # Quorate never forks; its one child shares its address space.
            children = subprocess.run(
                ["pgrep", "-P", str(pid)], capture_output=True, text=True
            ).stdout.split()
        copied = sum(size(f"/proc/{child}/smaps_rollup", "Private_Dirty:") for child in children)
        return size(f"/proc/{pid}/status", "RssAnon:") + copied


class FloorShard(Shard):
    size = 1


class QuorateShard(Shard):
    def arguments(self, port: int) -> list[str]:
        place = ["--rack", f"rack-{port}", "--host", f"rack-{port}"]
        seeds = [f"--join=127.0.0.1:{other}" for other in self.ports if other != port]
        return ["node", "--dir", str(self.folder / str(port)), "--port", str(port), *place, *seeds]

    def form(self) -> None:
        addresses = [f"127.0.0.1:{port}" for port in self.ports]
        subprocess.run(
            [self.server.program, "create", "--replicas", "2", *addresses],
            check=True,
            stdout=subprocess.DEVNULL,
        )
        with self.connect() as connection:
            self.primary = connection.call("CLUSTER", "SLOTS")[0][2][1]

    def in_sync(self) -> bool:
        with self.connect() as connection:
            return len(connection.call("CLUSTER", "SLOTS")[0]) == 2 + self.size


class PeerShard(Shard):
    """Redis or Valkey with no persistence, and with nothing set that would slow or break replication."""

    def arguments(self, port: int) -> list[str]:
        settings = {
            "port": str(port),
            "bind": "127.0.0.1",
            "cluster-enabled": "yes",
            "save": "",
            "repl-diskless-sync-delay": "0",
            "client-output-buffer-limit": "replica 0 0 0",
        }
        return [word for name, value in settings.items() for word in (f"--{name}", value)]

    def form(self) -> None:
        self.call(self.primary, "CLUSTER", "ADDSLOTSRANGE", 0, 16383)
        for port in self.ports[1:]:
            self.rejoin(port)
        wait_until(lambda: "cluster_state:ok" in self.call(self.primary, "CLUSTER", "INFO"), "the cluster")

    def rejoin(self, port: int) -> None:
        self.call(port, "CLUSTER", "MEET", "127.0.0.1", self.primary)
        primary_id = self.call(self.primary, "CLUSTER", "MYID")
        wait_until(lambda: self.call(port, "CLUSTER", "REPLICATE", primary_id) == "OK", "a replica")

    def in_sync(self) -> bool:
        return all(
            "master_link_status:up" in self.call(port, "INFO", "replication") for port in self.ports[1:]
        )


SHARDS: dict[str, type[Shard]] = {"quorate": QuorateShard, "peer": PeerShard, "floor": FloorShard}
