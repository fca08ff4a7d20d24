"""Upgrades from an earlier release, whose executable the environment variable QUORATE_RELEASED names."""

import os

import pytest
from harness import Bench, wait_until

RELEASED = os.environ.get("QUORATE_RELEASED")
pytestmark = pytest.mark.skipif(not RELEASED, reason="needs QUORATE_RELEASED")


@pytest.fixture
def cluster(make_cluster):
    """Three shards of the earlier release, which compact often."""
    cluster = make_cluster(start=False, compact_after="8mb")
    for node in cluster.nodes:
        node.wrapper = ["sh", "-c", 'shift && exec "$0" "$@"', RELEASED]
    cluster.start()
    cluster.create(3, 2)
    return cluster


@pytest.fixture(params=[100, 40_000])
def load(request, cluster, folder):
    size = request.param
    addresses = [node.address for node in cluster.nodes]
    load = Bench(addresses, folder, value_size=size, keys=min(50_000, 40_000_000 // size), timeout=30)
    try:
        load.wait_running()
        yield load
    finally:
        load.close()


def test_a_rolling_upgrade_under_load_costs_no_error(cluster, load):
    for node in sorted(cluster.nodes, key=lambda node: node.rack):
        assert node.terminate() == 0
        node.wrapper = []
        node.start()
        cluster.wait_healthy()
        assert "taking a full copy" not in node.log()
    assert load.finish()["errors"] == 0
    cluster.wait_identical()


def test_two_releases_fail_over_to_each_other_and_exchange_full_copies(cluster, load):
    for node in cluster.rack("rack-1"):
        node.wrapper = []
        node.restart(empty=True)
        cluster.wait_healthy()
    for rack in ("rack-2", "rack-3", "rack-1"):
        cluster.kill(cluster.rack(rack))
        load.wait_served()
        for node in cluster.rack(rack):
            node.wipe()
        cluster.start(cluster.rack(rack))
        cluster.wait_healthy()
    load.finish()
    cluster.wait_identical()


@pytest.mark.parametrize("end", ["stop", "kill"])
def test_the_earlier_releases_folders_and_rings_open_whole(cluster, load, end):
    wait_until(
        lambda: all((node.dir / "snapshot").exists() or not node.call("BGSAVE") for node in cluster.nodes)
    )
    load.wait_served()
    getattr(cluster, end)()
    for node in cluster.nodes:
        node.wrapper = []
    cluster.start()
    cluster.wait_healthy()
    load.wait_served()
    load.finish()
    cluster.wait_identical()
    assert not any("damaged" in node.log() for node in cluster.nodes)
