"""A command that takes longer than every timeout costs no copy its place."""

import random

import pytest


@pytest.mark.slow
def test_a_slow_command_causes_no_failover_or_eviction(make_cluster):
    # Each command waits while the replicas repeat the one before it, however long that takes here.
    cluster = make_cluster(shards=1, evict_after=500, hold_time="5min")
    with cluster.primary().connect(timeout=300) as connection:
        for batch in range(1500):
            members = [word for n in range(1000) for word in (random.random(), f"{batch * 1000 + n:040}")]
            connection.call("ZADD", "{a}z", *members)
        cluster.wait_healthy()
        before = cluster.shard()
        assert connection.call("ZUNIONSTORE", "{a}union", 1, "{a}z") == 1_500_000
        assert connection.call("COPY", "{a}z", "{a}copy") == 1
        assert connection.call("ZREMRANGEBYRANK", "{a}copy", 1, -1) == 1_499_999
    cluster.wait_identical()
    assert cluster.shard() == before
