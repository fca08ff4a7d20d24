"""Redis and Valkey servers, to compare with and to migrate from."""

import re
from collections.abc import Sequence
from pathlib import Path

from .process import Server, flags
from .program import wait_until


class Peer(Server):
    """With no persistence, and with nothing set that would slow or break replication."""

    def __init__(self, program: str, folder: Path, port: int, **settings: object) -> None:
        super().__init__(folder / f"peer-{port}", port)
        self.program = program
        self.settings = settings

    def __repr__(self) -> str:
        return f"<{Path(self.program).name} {self.address}>"

    def command(self) -> list[str]:
        settings: dict[str, object] = {
            "port": self.port,
            "bind": self.host,
            "cluster_enabled": "yes",
            "save": "",
        }
        settings |= {"repl_diskless_sync_delay": 0, "client_output_buffer_limit": "replica 0 0 0"}
        return [self.program, *flags(settings | self.settings)]

    def start(self, wait: bool = True) -> None:
        self.dir.mkdir(parents=True, exist_ok=True)
        self.spawn(self.command(), cwd=self.dir)
        if wait:
            wait_until(lambda: self.call("PING") is not None, f"{self} to start")

    def replicate(self, primary: "Peer") -> None:
        """Joins the primary's cluster as its replica."""
        self.call("CLUSTER", "MEET", primary.host, primary.port)
        primary_id = primary.call("CLUSTER", "MYID")
        wait_until(lambda: self.call("CLUSTER", "REPLICATE", primary_id) == "OK", f"{self} to replicate")

    def follow(self, primary: "Peer") -> None:
        """The same outside a cluster. It returns once the two are in sync."""
        self.call("REPLICAOF", primary.host, primary.port)
        wait_until(lambda: self.in_sync() and primary.call("ROLE")[2], f"{self} to follow")

    def shard_ids(self) -> frozenset[str]:
        """Those of the nodes that it knows. Redis 7.0 has none."""
        self.call("CLUSTER", "SAVECONFIG")
        return frozenset(re.findall(r"shard-id=(\w+)", (self.dir / "nodes.conf").read_text()))

    def in_sync(self) -> bool:
        return self.info("replication").get("master_link_status", "up") == "up"


def form_cluster(peers: Sequence[Peer], shards: int) -> None:
    """The first of the running peers become primaries with equal shares, and the rest their replicas in turn."""
    for index, peer in enumerate(peers[:shards]):
        peer.call("CLUSTER", "SET-CONFIG-EPOCH", index + 1)
        assert peer.call(
            "CLUSTER", "ADDSLOTSRANGE", 16384 * index // shards, 16384 * (index + 1) // shards - 1
        )
    for index, peer in enumerate(peers):
        for other in peers[:index]:
            peer.call("CLUSTER", "MEET", other.host, other.port)
    # A Valkey node that hears of a replica before it knows its primary's shard never accepts its take-over.
    wait_until(lambda: len({peer.shard_ids() for peer in peers}) == 1, "the peers to know each other")
    for index, peer in enumerate(peers[shards:]):
        peer.replicate(peers[index % shards])
    whole = lambda peer: peer.in_sync() and "cluster_state:ok" in peer.call("CLUSTER", "INFO")  # noqa: E731
    wait_until(lambda: all(map(whole, peers)), "the peers' cluster")
