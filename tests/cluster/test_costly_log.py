"""A log that is short, but slow to apply, is compacted too, and is applied before its copy is admitted."""

import tempfile
from pathlib import Path

import pytest
from harness import wait_until


@pytest.mark.parametrize(
    "requests",
    [
        [("RPUSH", "{k}q", "x"), ("LREM", "{k}q", 1, "x")],
        [("COPY", "{k}q", "{k}copy", "REPLACE")],
        [("SETBIT", "{k}bits", 8_000_000, 1), ("DEL", "{k}bits")],
    ],
    ids=["lrem", "copy", "setbit"],
)
def test_every_copy_compacts_after_much_work_in_few_bytes(make_cluster, requests):
    cluster = make_cluster(shards=1, compact_after="1mb")
    assert cluster.call("RPUSH", "{k}q", *range(20_000)) == 20_000
    cluster.wait_identical()
    before = {node: int(node.info()["aof_rewrites"]) for node in cluster.nodes}
    for _ in range(100):
        for request in requests:
            assert isinstance(cluster.call(*request), int)
    for node, count in before.items():
        wait_until(lambda node=node, count=count: int(node.info()["aof_rewrites"]) > count, "a snapshot")


@pytest.fixture
def quick_disk():
    with tempfile.TemporaryDirectory(dir="/dev/shm") as path:
        yield Path(path)


@pytest.mark.slow
def test_a_replica_does_the_work_that_it_missed_before_it_is_admitted(quick_disk, make_cluster):
    cluster = make_cluster(shards=1, start=False, compact_after="100gb", ring_folder=quick_disk)
    for node in cluster.nodes:
        node.dir = quick_disk / node.dir.name
    cluster.start()
    cluster.create(1, 2)
    primary, away, _ = cluster.copies()
    assert cluster.call("SADD", "{k}set", *range(100_000)) == 100_000
    cluster.wait_identical()
    away.kill()
    wait_until(lambda: away not in cluster.copies(), "the replica to be dropped")
    before = primary.cpu_seconds()
    while primary.cpu_seconds() < before + 1.5:
        assert cluster.call("COPY", "{k}set", "{k}copy", "REPLACE") == 1
    away.start()

    def admitted():
        return any(event["kind"] == "admit" and event["node"] == away.id for event in primary.admin("EVENTS"))

    wait_until(admitted, "its admission")
    done = away.cpu_seconds()
    cluster.wait_identical()
    assert away.cpu_seconds() - done < done
