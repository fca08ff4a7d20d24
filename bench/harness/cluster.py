"""Clusters of Quorate nodes."""

import json
import re
import shutil
import signal
import ssl
import subprocess
import uuid
from collections.abc import Sequence
from functools import partial
from pathlib import Path
from typing import Any

from .connection import Error, key_in, key_slot
from .gateway import Gateway
from .node import Node, kill_strays, remove_rings
from .ports import Ports
from .program import QUORATE, quorate, wait_until

__all__ = ["PATIENT", "Cluster", "Node", "kill_strays", "remove_rings"]

CRASH = re.compile(r"Sanitizer|runtime error:|[Cc]heck failed|terminate called")
RETRY_CODES = {"MOVED", "TRYAGAIN", "CLUSTERDOWN", "LOADING", "NOREPLICAS"}
# A shard with these settings waits for a paused replica. Without the margin, it may drop that replica as slow.
PATIENT = {"node_timeout": "60s", "evict_after": "60s", "slow_margin": "10s"}


class Cluster:
    """Nodes in one folder. Shards are numbered as STATUS numbers them."""

    def __init__(
        self,
        dir: Path,
        ports: Ports,
        settings: dict[str, Any] | None = None,
        env: dict[str, str] | None = None,
    ) -> None:
        self.dir = Path(dir)
        self.dir.mkdir(parents=True)
        # Nodes that share one also share out the machine's memory, so tests would change each other's limits.
        self.ring_folder = Path(f"/dev/shm/quorate-cluster-{uuid.uuid4().hex}")
        self.settings = settings or {}  # For every node: node_timeout=500 gives --node-timeout 500.
        self.env = env or {}  # For every node, and for run().
        self.program = QUORATE  # For nodes that are added later, and for run().
        self.password = self.env.get("QUORATE_PASSWORD")
        self.tls: ssl.SSLContext | None = None  # For connect().
        self.nodes: list[Node] = []
        self.gateways: list[Gateway] = []
        self._ports = ports
        self._free_ports: list[int] = []

    def take_port(self) -> int:
        if not self._free_ports:
            first = self._ports.take(20)
            self._free_ports = list(range(first, first + 20))
        return self._free_ports.pop(0)

    def add_node(self, rack: str = "rack-1", start: bool = True, **settings: object) -> Node:
        """A node that joins as a spare if the cluster has been created."""
        self.nodes.append(Node(self, self.take_port(), rack, settings))
        if start:
            self.nodes[-1].start()
        return self.nodes[-1]

    def add_gateway(self, start: bool = True, **settings: object) -> Gateway:
        self.gateways.append(Gateway(self, self.take_port(), settings))
        if start:
            self.gateways[-1].start()
        return self.gateways[-1]

    def create(self, shards: int, replicas: int) -> None:
        self.run("create", "--shards", shards, "--replicas", replicas, *[node.address for node in self.nodes])
        self.wait_healthy()

    def run(self, *arguments: object, **options: Any) -> subprocess.CompletedProcess[str]:
        return quorate(*arguments, env=self.env, program=self.program, **options)

    def start(self, nodes: Sequence[Node] | None = None) -> None:
        nodes = self.nodes if nodes is None else nodes
        for node in nodes:
            node.start(wait=False)
        for node in nodes:
            node.wait_up()

    def kill(self, nodes: Sequence[Node] | None = None) -> None:
        self._end(nodes, signal.SIGKILL)

    def stop(self, nodes: Sequence[Node] | None = None) -> None:
        """A clean stop that changes no record, as `quorate down` makes."""
        self._end(nodes, signal.SIGINT)

    def _end(self, nodes: Sequence[Node] | None, number: int) -> None:
        running = [node for node in (self.nodes if nodes is None else nodes) if node.running]
        for node in running:
            node.signal(number)
            node.resume()
        for node in running:
            node.wait_down()

    def awake(self) -> list[Node]:
        """The nodes that run and are not paused."""
        running = [node for node in self.nodes if node.running]
        return [
            node
            for node in running
            if Path(f"/proc/{node.pid}/stat").read_text().rpartition(") ")[2][0] != "T"
        ]

    @property
    def address(self) -> str:
        return self.awake()[0].address

    def gone(self, nodes: Sequence[Node] | None = None) -> list[str]:
        """Tells `quorate recover` that those nodes are gone. By default, all that are down or were wiped."""
        nodes = [node for node in self.nodes if node.wiped or not node.running] if nodes is None else nodes
        return ["--gone", ",".join(node.address for node in nodes)] if nodes else []

    def rack(self, name: str) -> list[Node]:
        return [node for node in self.nodes if node.rack == name]

    def node(self, id: str) -> Node:
        return next(node for node in self.nodes if node.id == id)

    def status(self) -> Any:
        """STATUS from a node that is awake and in the cluster."""

        def answer() -> Any:
            answers = (node.admin("STATUS") for node in self.awake())
            return next((status for status in answers if status and status["state"] != "unformed"), None)

        return wait_until(answer, "a status")

    def shard(self, number: int = 0) -> Any:
        return next(shard for shard in self.status()["shards"] if shard["shard"] == number)

    def shard_of(self, key: object) -> int:
        slot, shards = key_slot(key), self.status()["shards"]
        return next(
            shard["shard"] for shard in shards for first, last in shard["slots"] if first <= slot <= last
        )

    def primary(self, shard: int = 0) -> Node:
        return self.node(self.shard(shard)["primary"])

    def copies(self, shard: int = 0) -> list[Node]:
        """The in-sync nodes, the primary first."""
        return [self.node(id) for id in self.shard(shard)["in_sync"]]

    def replicas(self, shard: int = 0) -> list[Node]:
        return self.copies(shard)[1:]

    def key(self, shard: int = 0, name: object = "key") -> str:
        return key_in(self.shard(shard)["slots"], name)

    def wait_healthy(self, timeout: float = 90) -> None:
        """Until the awake nodes agree that every shard has all its copies, and the roll is whole."""
        seen: Any = None

        def healthy() -> bool:
            nonlocal seen
            awake = self.awake()
            ids, records = {node.id for node in awake}, set()
            for node in awake:
                seen = node.admin("STATUS")
                if not (seen and seen["state"] == "ok" and node.admin("NODE")["ready"]):
                    return False
                needed = {id for shard in seen["shards"] for id in shard["in_sync"]} | set(
                    seen["roll"]["seats"]
                )
                if not needed <= ids or seen["roll"]["live"] < len(seen["roll"]["seats"]):
                    return False
                records.add(tuple(shard["epoch"] for shard in seen["shards"]))
            return len(records) == 1

        try:
            wait_until(healthy, "a healthy cluster", timeout)
        except AssertionError as error:
            raise AssertionError(f"{error}; last status: {json.dumps(seen)}") from None

    def wait_for_heir(self, shard: int, old: Node) -> Node:
        """Returns the shard's primary once that is not `old`."""
        return wait_until(lambda: (node := self.primary(shard)) is not old and node, f"an heir of {old}")

    def wait_identical(self, lacking: Sequence[int] = ()) -> None:
        """Until each shard has all its copies in sync, and they hold the same data. Stop the writes first.

        `lacking` names a shard once for each copy that it has to do without.
        """
        count = self.status()["replicas"] + 1

        def identical(shard: int) -> bool:
            # A node that leaves the shard meanwhile discards its data, so each try asks who the copies are.
            digests = [tuple(node.call("QUORATE", "DIGEST")) for node in self.copies(shard)]
            return len(digests) >= count - lacking.count(shard) and len(set(digests)) == 1

        for shard in [each["shard"] for each in self.status()["shards"]]:
            wait_until(partial(identical, shard), f"all copies of shard {shard} to hold the same data")

    def call(self, *command: object, timeout: float = 60) -> Any:
        """Follows redirects and repeats refusals, which did not happen. Any other error is returned."""
        replies: list[Any] = []

        def attempt() -> bool:
            awake = self.awake()
            moved = replies and replies[-1].code == "MOVED" and replies[-1].split()[2]
            node = next((node for node in awake if node.address == moved), awake[len(replies) % len(awake)])
            replies.append(node.call(*command))
            return not (isinstance(replies[-1], Error) and replies[-1].code in RETRY_CODES)

        try:
            wait_until(attempt, f"an answer to {command[:2]}", timeout)
        except AssertionError as error:
            raise AssertionError(f"{error}; last replies: {replies[-3:]}") from None
        return replies[-1]

    def close(self) -> None:
        """Kills every node and gateway, and fails if one had crashed."""
        everyone = [*self.nodes, *self.gateways]
        ended = [node for node in everyone if node.started and not node.running]
        crashed = [
            node for node in ended if -node.wait_down() in (signal.SIGSEGV, signal.SIGABRT, signal.SIGBUS)
        ]
        self.kill()
        for gateway in self.gateways:
            gateway.kill()
        shutil.rmtree(self.ring_folder, ignore_errors=True)
        crashed += [node for node in everyone if node.started and CRASH.search(node.log())]
        assert not crashed, f"{crashed[0]} crashed:\n{crashed[0].log()[-6000:]}"
