"""A log that is short, but would be slow to load, is compacted too."""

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
