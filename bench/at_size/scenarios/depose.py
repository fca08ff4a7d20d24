"""depose lets the primary run 0.2 s of writes that its replicas never get, and keeps it away for 7 s."""

import time

from ..shard import LargeShard, until


def run(shard: LargeShard) -> None:
    cluster = shard.cluster
    node, *replicas = cluster.copies()
    with node.connect() as connection:
        # It is larger than the links' buffers, so what follows it stays with the primary.
        connection.pipeline([("MULTI",), ("SET", cluster.key(0, "filler"), "x" * (20 << 20))])
        for replica in replicas:
            replica.pause()
        connection.send(("EXEC",))
        time.sleep(0.2)
        node.pause()
    for replica in replicas:
        replica.resume()
    time.sleep(7)
    with shard.timed("deposed"):
        node.resume()
        until(lambda: node in cluster.replicas(), "its return")
    cluster.wait_healthy()
