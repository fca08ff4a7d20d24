"""Each slot keeps its code, though its shard at the standby stands for several at the source."""

import pytest
from harness import wait_until
from pairs import FOREVER, attach, confirm, force


def load(node, fare, key=None):
    code = f"#!lua name=fares\nredis.register_function('fare', function() return {fare} end)"
    with node.connect(timeout=90) as client:
        assert client.call("FUNCTION", "LOAD", "REPLACE", code) == "fares"
        assert not key or client.pipeline([("SET", key, 1), ("WAITSTANDBY", FOREVER)]) == ["OK", 1]


def fares(cluster, keys):
    return [cluster.call("FCALL", "fare", 1, key) for key in keys]


@pytest.mark.parametrize("shrinks", ["neither", "standby", "source"])
def test_a_forced_promotion_changes_no_slots_function(make_cluster, shrinks):
    source = make_cluster(shards=2, replicas=0)
    standby, third = (
        make_cluster(shards=1 + (shrinks == "standby"), replicas=0),
        make_cluster(shards=1, replicas=0),
    )
    attach(standby, source)
    keys = [source.key(0), source.key(1)]
    for shard, fare in [(0, 100), (1, 100), (0, 250)]:
        load(source.primary(shard), fare, keys[shard])
    if shrinks == "source":  # Its shards differ, so no slot moves.
        source.primary().admin("RESHARD", shards=1, confirm=True, force=True)
        wait_until(lambda: "functions" in [each["kind"] for each in source.status()["problems"]], "a refusal")
    if shrinks == "standby":
        standby.run("reshard", standby.address, "--shards", 1, "--yes")
    for key in keys:
        confirm(source, "SET", key, 2)
    before = fares(source, keys)
    assert before == [250, 100]
    source.kill()
    force(standby)
    assert fares(standby, keys) == before
    attach(third, standby, "--yes")
    standby.kill()
    force(third)
    assert fares(third, keys) == before
    load(third.primary(), 300)
    assert fares(third, keys) == [300, 300]


def test_a_finished_rollout_leaves_no_old_code(make_cluster):
    source, standby = make_cluster(shards=2, replicas=0), make_cluster(shards=1, replicas=0)
    attach(standby, source)
    keys = [source.key(0), source.key(1)]
    for shard, fare in [(0, 100), (1, 100), (0, 250), (1, 250)]:
        load(source.primary(shard), fare, keys[shard])
    standby.run("promote", standby.address)
    assert fares(standby, keys) == [250, 250]


def test_a_resharding_after_a_forced_promotion_changes_no_slots_function(make_cluster):
    source, standby = make_cluster(shards=2, replicas=0), make_cluster(shards=1, replicas=0, spares=1)
    attach(standby, source)
    keys = [source.key(0), source.key(1)]
    for shard, fare in [(1, 100), (0, 250)]:
        load(source.primary(shard), fare, keys[shard])
    source.kill()
    force(standby)
    for shards in 2, 1:
        standby.run("reshard", standby.address, "--shards", shards, "--yes")
        assert fares(standby, keys) == [250, 100]
