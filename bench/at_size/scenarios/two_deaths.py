"""two-deaths:spare|borrow|copying[:replica|primary[:kill|pause[:GBIT]]] takes two copies away in turn."""

import time

from ..ballast import PATIENCE
from ..shard import LargeShard, until


def run(
    shard: LargeShard, source: str, victim: str = "replica", how: str = "kill", gigabits: str = "0"
) -> None:
    """With `copying`, a spare is already taking a full copy when the second one dies."""
    assert source in ("spare", "borrow", "copying") and victim in ("replica", "primary"), __doc__
    assert how in ("kill", "pause"), __doc__
    cluster, name = shard.cluster, f"{source}:{victim}:{how}:{gigabits}"
    idle = shard.spares() if source == "borrow" else []
    for node in idle:
        node.kill()
    if source != "borrow" and not shard.spares():
        shard.add_spare()
    shard.machines.cap(float(gigabits))

    first = cluster.replicas()[-1]
    first.kill()
    until(lambda: first not in cluster.copies(), "the shard to go on without it")
    if source == "copying":
        until(lambda: any(node["phase"] == "rebuilding" for node in cluster.status()["nodes"]), "a full copy")
    time.sleep(0.5 if source == "copying" else 2)
    second = cluster.copies()[0 if victim == "primary" else 1]
    with shard.timed(name) as span:
        second.kill() if how == "kill" else second.pause()
        until(lambda: second not in cluster.copies() and shard.writable(), "writes to resume")
        span.note = f"with {len(cluster.copies())} in sync"
    with shard.timed("  until a second full copy"):
        until(lambda: len(cluster.copies()) >= 2, "two copies")

    shard.machines.cap(0)
    second.kill()
    cluster.start([second])
    until(lambda: len(cluster.copies()) >= 3, "three copies")
    cluster.start([first, *idle])
    cluster.wait_healthy(PATIENCE)
