"""power-cut kills every node, drops their rings and caches, and times the restart until the first write."""

from ..ballast import PATIENCE
from ..shard import LargeShard, files, until


def run(shard: LargeShard) -> None:
    cluster = shard.cluster
    nodes, primary = cluster.awake(), cluster.primary()
    cluster.kill()
    for node in nodes:
        shard.reboot(node)
    with shard.timed("power-cut") as span:
        span.note = f"with {files(primary)}"
        cluster.start(nodes)
        until(shard.writable, "a write")
    with shard.timed("  then until healthy"):
        cluster.wait_healthy(PATIENCE)
