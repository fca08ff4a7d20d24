"""reshard[:GBITS] adds a shard and evens the shards out by their data, on links of that speed. It comes last."""

import re

from ..ballast import PATIENCE
from ..shard import LargeShard


def run(shard: LargeShard, gigabits: str = "0") -> None:
    cluster = shard.cluster
    cluster.start([shard.machines.add_node(cluster, machine) for machine in (5, 6, 7)])
    cluster.wait_healthy(PATIENCE)
    shards = len(cluster.status()["shards"]) + 1
    shard.machines.cap(float(gigabits))
    with shard.timed(f"reshard:{gigabits}") as span:
        cluster.run("reshard", cluster.address, "--shards", shards, "--by", "data", "--yes", timeout=PATIENCE)
        sizes = re.findall(r"has them all, after (\d+) bytes", "".join(node.log() for node in cluster.nodes))
        span.note = f"for {sum(map(int, sizes)) / 1e9:.2f} GB in {len(sizes)} ranges"
    shard.machines.cap(0)
