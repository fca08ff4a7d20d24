"""A shard and a gateway on this machine.

Each node reads its limit from files that are mounted over its control group's. Nothing enforces that limit, so a peak
above it is seen, where a real limit would have ended the node.
"""

import contextlib
import time
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

from harness import Cluster, Node, Ports, wait_until
from harness.certificates import make_certificates
from harness.process import Server

from . import usage
from .shard import PATIENCE, Shard, repeating

BUS_PORT_OFFSET = 10000
GATEWAY_MEMORY = 1 << 30


class Peak(NamedTuple):
    who: str
    use: usage.Usage
    limit: int


class LocalShard(Shard):
    def __init__(self, folder: Path, ports: Ports, limit: int, maxmemory: str, tls: bool) -> None:
        self.limit = limit
        self.cluster = cluster = Cluster(folder / "nodes", ports, {"maxmemory": maxmemory})
        (folder / "memory").mkdir()
        for name in ("memory.max", "memory/memory.limit_in_bytes"):
            (folder / name).write_text(str(limit))
        script = f'mount --bind {folder} /sys/fs/cgroup && exec "$@"'
        self._wrapper = ["unshare", "--map-root-user", "--mount", "sh", "-c", script, "sh"]
        for rack in "abc":
            self.add_node(rack)
        files = make_certificates(folder)
        super().__init__([node.address for node in cluster.nodes], str(folder / "root.pem") if tls else None)
        cluster.env, cluster.tls = self.env, self.tls
        self.gateway = cluster.add_gateway(start=False, memory=GATEWAY_MEMORY >> 20)
        self.gateway.env, self.gateway.tls = self.env, self.tls
        if tls:
            cluster.settings |= {"tls": "all", "tls_ca_file": folder / "root.pem", **files}
            self.gateway.settings |= {name.replace("tls", "listen"): path for name, path in files.items()}

    def add_node(self, rack: str) -> Node:
        node = self.cluster.add_node(rack, start=False)
        node.wrapper = self._wrapper
        return node

    def start(self) -> None:
        self.cluster.start()
        self.cluster.create(1, 2)
        self.gateway.start()

    def restart(self, empty: bool) -> None:
        self.cluster.replicas()[0].restart(empty)
        self.wait_in_sync()

    def lose_two(self) -> None:
        """A spare is the logger while it takes a full copy."""
        cluster, (first, second) = self.cluster, self.cluster.replicas()
        first.kill()
        first.wipe()
        cluster.start([spare := self.add_node("d")])
        (obstacle := spare.dir / "snapshot.new").mkdir()  # So that the copy cannot end too soon.
        wait_until(lambda: first.id not in cluster.status()["roll"]["seats"], "a new voter", PATIENCE)
        second.kill()
        wait_until(lambda: cluster.shard()["logger"], "a logger", PATIENCE)
        obstacle.rmdir()
        wait_until(lambda: spare in cluster.copies(), "a second copy", PATIENCE)
        second.start()
        self.wait_in_sync()
        self.addresses = [node.address for node in cluster.copies()]

    def pause(self) -> None:
        node = self.cluster.replicas()[0]
        node.pause()
        time.sleep(10)
        node.resume()
        self.wait_in_sync()

    def wait_in_sync(self) -> None:
        self.cluster.wait_healthy(PATIENCE)

    @contextlib.contextmanager
    def measured(self) -> Iterator[list[Peak]]:
        """Afterwards the list has the worst node's peak, and the gateway's."""
        seen: list[tuple[Server, usage.Usage]] = []

        def sample() -> None:
            servers: list[Server] = [*(node for node in self.cluster.nodes if node.started), self.gateway]
            before = {server: resident(server) for server in servers}
            sockets = usage.all_sockets()
            for server in servers:
                with contextlib.suppress(OSError, KeyError):  # It is being restarted.
                    ports = server.port, server.port + BUS_PORT_OFFSET
                    now = usage.of_process(server.pid, server.dir, ports, sockets)
                    # Bytes that pass between a socket and the process meanwhile must not count twice.
                    now["anonymous"] = min(now["anonymous"], before[server])
                    seen.extend([(server, now), (server, usage.take_resident_peak(server.pid))])
            time.sleep(0.05)

        sample()
        seen.clear()
        peaks: list[Peak] = []
        with repeating(sample):
            yield peaks
        sample()
        seen.sort(key=lambda each: -sum(each[1].values()))
        node, worst = next(each for each in seen if isinstance(each[0], Node))
        peaks.append(Peak("primary" if node.address == self.primary() else "replica", worst, self.limit))
        peaks.append(Peak("gateway", next(use for who, use in seen if who is self.gateway), GATEWAY_MEMORY))


def resident(server: Server) -> int:
    with contextlib.suppress(OSError, IndexError):
        return server.heap()
    return 0
