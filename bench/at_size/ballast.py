"""The bulk of the shard's data, which the traffic leaves alone. It can be kept for later runs."""

import json
import math
import os
import shutil
from pathlib import Path
from typing import Any

from harness import Bench, Cluster, Error, Node, wait_until

PATIENCE = 1800
# What one of 180 shards has.
DATA: dict[str, Any] = {"first_slot": 0, "last_slot": 90, "confine": True, "varied_values": True}
GIGABYTES_A_GENERATOR = 4.5
SAMPLES = 2000


def compacting(node: Node) -> bool:
    return node.info("persistence")["aof_rewrite_in_progress"] != "0"


def compact(nodes: list[Node]) -> None:
    wait_until(lambda: not any(map(compacting, nodes)), "earlier compactions", PATIENCE)
    for node in nodes:
        node.call("BGSAVE")
    wait_until(lambda: not any(map(compacting, nodes)), "the compactions", PATIENCE)


def fill(cluster: Cluster, gigabytes: float, compacted: bool) -> None:
    count = math.ceil(gigabytes / GIGABYTES_A_GENERATOR)
    options = DATA | {"gigabytes": gigabytes / count, "threads": 4, "duration": 0, "no_read_back": True}
    generators = [Bench([cluster.address], cluster.dir.parent, cluster.env, **options) for _ in range(count)]
    try:
        for generator in generators:
            assert generator.wait_down(PATIENCE) == 0, generator.log()
    finally:
        for generator in generators:
            generator.close()
    cluster.wait_healthy(PATIENCE)
    if compacted:
        compact(cluster.copies())
    with cluster.primary().connect() as connection:
        keys = [key for key in connection.pipeline([("RANDOMKEY",)] * SAMPLES) if key[:3] in ("pos", "trp")]
    (cluster.dir / "samples").write_text(json.dumps(read(cluster, keys)))


def read(cluster: Cluster, keys: list[str]) -> dict[str, Any]:
    with cluster.primary().connect() as connection:
        commands = [("GET" if key[:3] == "pos" else "HGETALL", key) for key in keys]
        replies = connection.pipeline(commands)
    # A resharding moves some of them to other shards.
    return {
        command[1]: cluster.call(*command) if isinstance(reply, Error) else reply
        for command, reply in zip(commands, replies)
    }


def check(cluster: Cluster) -> None:
    samples = json.loads((cluster.dir / "samples").read_text())
    assert samples and read(cluster, list(samples)) == samples, "the ballast has changed"


def copy_folders(source: Path, target: Path) -> None:
    """Of a stopped cluster. A seal would disown its copy. A snapshot never changes, so it can be shared."""

    def copy(old: str, new: str) -> None:
        if Path(old).name == "snapshot":
            os.link(old, new)
        else:
            shutil.copy2(old, new)

    shutil.copytree(
        source,
        target,
        copy_function=copy,
        ignore=shutil.ignore_patterns("*.log", "seal.*"),
        dirs_exist_ok=True,
    )
