"""away:SECONDS kills a replica. Meanwhile the other copies compact, and change roles. Then it returns."""

import time

from ..ballast import compact
from ..shard import LargeShard, until


def run(shard: LargeShard, seconds: str) -> None:
    cluster = shard.cluster
    primary, heir, node = cluster.copies()
    end = time.time() + float(seconds)
    node.kill()
    shard.reboot(node)
    time.sleep(float(seconds) / 2)
    compact([primary, heir])
    assert heir.call("CLUSTER", "FAILOVER") == "OK"
    until(lambda: cluster.primary() is heir, "the hand-over")
    time.sleep(max(0, end - time.time()))
    shard.bring_back(node, f"away:{seconds}")
