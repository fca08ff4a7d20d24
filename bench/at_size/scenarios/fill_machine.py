"""fill-machine[:GBITS[:GB]] has every other shard, of 1 GB by default, copy itself to a machine of the first."""

import time

from harness import Bench

from ..ballast import DATA, PATIENCE, compact
from ..shard import LargeShard, until


def fill(shard: LargeShard, number: int, gigabytes: float) -> None:
    cluster = shard.cluster
    first = cluster.shard(number)["slots"][0][0]
    options = DATA | {"first_slot": first, "last_slot": first + 90, "gigabytes": gigabytes}
    generator = Bench(
        [cluster.address],
        cluster.dir.parent,
        cluster.env,
        threads=4,
        duration=0,
        no_read_back=True,
        **options,
    )
    assert generator.wait_down(PATIENCE) == 0, generator.log()
    cluster.wait_healthy(PATIENCE)
    compact(cluster.copies(number))


def run(shard: LargeShard, gigabits: str = "0", gigabytes: str = "1") -> None:
    cluster = shard.cluster
    others = range(1, len(cluster.status()["shards"]))
    for number in others:
        if cluster.primary(number).call("DBSIZE") == 0:
            fill(shard, number, float(gigabytes))
    shard.machines.cap(float(gigabits))
    with shard.timed(f"calm:{gigabits}"):
        time.sleep(4)

    host = cluster.replicas()[0]
    lost = [max(cluster.copies(number)[::-1], key=lambda node: node.rack == host.rack) for number in others]
    cluster.stop(lost)
    for node in lost:
        shard.wipe(node)
        shard.forget(node)
    joiners = [shard.machines.add_node(cluster, int(host.rack.removeprefix("rack-"))) for _ in lost]
    before = shard.machines.received(host)
    cluster.start(joiners)
    until(lambda: any("taking a full copy" in node.log() for node in joiners), "the copies")
    with shard.timed(f"fill-machine:{gigabits}") as span:
        until(lambda: all(len(cluster.copies(number)) == 3 for number in others), "their end")
        span.note = f"for {shard.machines.received(host) - before:.2f} GB"
    shard.machines.cap(0)
    cluster.wait_healthy(PATIENCE)
