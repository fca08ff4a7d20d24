"""A failover ends however slow the voters' disks are."""

import subprocess
import time
from pathlib import Path

import pytest
from harness import wait_until


@pytest.mark.slow
def test_rivals_stop_outbidding_each_other_beside_very_slow_disks(make_cluster, folder):
    library, source = folder / "slow_sync.so", Path(__file__).parents[2] / "bench" / "slow_sync.cpp"
    subprocess.run(["c++", "-shared", "-fPIC", "-o", library, source], check=True)
    cluster = make_cluster(shards=3, start=False)
    for node in cluster.nodes:
        switch = str(folder / f"slow-{node.port}")
        node.env = {"LD_PRELOAD": str(library), "SLOW_SYNC_US": "2500000", "SLOW_SYNC_IF": switch}
    cluster.start()
    cluster.create(3, 2)
    primary, first, second = cluster.copies()
    others = [node for node in cluster.nodes if node not in (primary, first, second)]
    for node in second, *others[:4]:
        (folder / f"slow-{node.port}").touch()
    time.sleep(3)  # The ballot's syncs then queue behind others.
    primary.kill()
    wait_until(lambda: "master" in (first.call("ROLE")[0], second.call("ROLE")[0]), "a promotion", 90)
    assert second.log().count("shard 0: standing") <= 6
