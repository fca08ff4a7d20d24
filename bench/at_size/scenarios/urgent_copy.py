"""urgent-copy[:GBITS] kills both replicas, and times the full copy to a spare, on links of that speed."""

from ..ballast import PATIENCE
from ..shard import LargeShard, until


def run(shard: LargeShard, gigabits: str = "0") -> None:
    cluster = shard.cluster
    spare, (primary, *replicas) = shard.add_spare(), cluster.copies()
    shard.machines.cap(float(gigabits))
    before, worked = shard.machines.received(spare), primary.cpu_seconds()
    with shard.timed(f"urgent-copy:{gigabits}") as span:
        cluster.kill(replicas)
        until(lambda: spare in cluster.copies(), "the spare")
        span.note = (
            f"for {shard.machines.received(spare) - before:.2f} GB;"
            f" {primary.cpu_seconds() - worked:.1f} and {spare.cpu_seconds():.1f} CPU-s at the two ends"
        )
    shard.machines.cap(0)
    cluster.start(replicas)
    cluster.wait_healthy(PATIENCE)
    for node in until(shard.spares, "a node to be left over"):
        node.terminate()
        shard.forget(node)
        shard.wipe(node)
    cluster.wait_healthy(PATIENCE)
