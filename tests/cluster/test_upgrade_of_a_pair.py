"""A source and its standby are upgraded node by node, in either order."""

import pytest
from fare_holds import FareHolds
from harness import wait_until
from pairs import attach, force, leave_one_copy
from test_standby_functions import fares
from test_standby_functions import load as load_fare
from test_upgrade import NEW, OLD, install, levels


def old_nodes(make_cluster, shards=1, replicas=0):
    cluster = make_cluster(shards=shards, replicas=replicas, start=False)
    for runner in (cluster, *cluster.nodes):
        runner.program = OLD
    cluster.start()
    cluster.create(shards, replicas)
    return cluster


def old_cluster(make_cluster):
    cluster = old_nodes(make_cluster, replicas=2)
    gateway = cluster.add_gateway(start=False)
    gateway.program = OLD
    gateway.start()
    return cluster, gateway


@pytest.mark.parametrize("first", ["standby", "source"])
def test_a_pair_confirms_writes_throughout_and_can_then_swap_roles(make_cluster, first):
    (source, at_source), (standby, at_standby) = old_cluster(make_cluster), old_cluster(make_cluster)
    (present,) = levels(source)
    attach(standby, source)
    with FareHolds(at_source, at_standby) as load:
        for cluster in (standby, source) if first == "standby" else (source, standby):
            for node in cluster.nodes:
                load.wait_for_more()
                install(cluster, node, NEW)
                if node is cluster.nodes[0]:  # Each node is a rack.
                    lost = cluster.primary()
                    lost.kill()
                    load.wait_for_more()
                    lost.start()
                    cluster.wait_healthy()
            wait_until(lambda cluster=cluster: min(levels(cluster)) > present, "the level to rise")
            cluster.program = NEW
        load.wait_for_more()
        load.check(at_standby, load.confirmed)
        standby.run("promote", standby.address)
        assert at_source.call("SET", "a", "1").code == "STANDBY"
        load.wait_for_more()
        load.check(at_standby, load.acknowledged)


def test_a_new_tool_does_not_stop_an_old_source_for_a_used_cluster(make_cluster):
    (source, _), (used, _) = old_cluster(make_cluster), old_cluster(make_cluster)
    attach(used, source)
    source.run("unpair", source.address, "--yes")
    used.run("promote", used.address, "--source-gone", "--yes")
    used.run("unpair", used.address, "--yes")
    used.program = NEW
    used.run("standby", used.address, "--of", source.address)
    assert source.call("SET", "a", "1") == "OK"


def test_a_standby_that_is_half_upgraded_brings_back_no_replaced_function(make_cluster):
    source, (standby, _) = make_cluster(shards=2, replicas=0), old_cluster(make_cluster)
    attach(standby, source)
    keys = [source.key(0), source.key(1)]

    def load(fare, *shards):
        code = f"#!lua name=fares\nredis.register_function('fare', function() return {fare} end)"
        for shard in shards:
            with source.primary(shard).connect(timeout=90) as client:
                assert client.call("FUNCTION", "LOAD", "REPLACE", code) == "fares"
                assert client.call("WAITSTANDBY", 60_000) == 1

    def lead(node):
        wait_until(
            lambda: node.call("CLUSTER", "FAILOVER") == "OK" or standby.primary() is node, "a failover"
        )
        wait_until(lambda: standby.primary() is node, "the node to lead")

    load(100, 0, 1)
    install(standby, standby.nodes[0], NEW)
    lead(standby.nodes[0])
    load(250, 0)
    lead(standby.nodes[1])
    load(300, 0, 1)
    for node in standby.nodes[1:]:
        install(standby, node, NEW)
    standby.program = NEW
    standby.run("promote", standby.address)
    assert [standby.primary().call("FCALL", "fare", 1, key) for key in keys] == [300, 300]


def test_a_resharding_of_a_half_upgraded_standby_keeps_no_replaced_function(make_cluster):
    source, standby = make_cluster(shards=2, replicas=0), old_nodes(make_cluster, shards=2)
    attach(standby, source)
    keys = [source.key(0), source.key(1)]
    for shard, fare in enumerate([250, 100]):
        load_fare(source.primary(shard), fare, keys[shard])
    heir = standby.primary(0)
    install(standby, heir, NEW)
    standby.run("reshard", standby.address, "--shards", 1, "--yes")
    assert standby.primary() is heir
    install(standby, heir, OLD)
    for shard in (0, 1):
        load_fare(source.primary(shard), 300, keys[shard])
    for node in standby.nodes:
        install(standby, node, NEW)
    standby.program = NEW
    source.kill()
    force(standby)
    assert fares(standby, keys) == [300, 300]


@pytest.mark.parametrize("heir", ["has a new standby", "is unpaired"])
def test_an_old_source_of_the_earlier_release_stops_whatever_its_heir_has_done(make_cluster, heir):
    old, new = old_nodes(make_cluster), old_nodes(make_cluster)
    attach(new, old)
    node = old.primary()
    node.pause()
    force(new)
    install(new, new.nodes[0], NEW)
    new.program = NEW
    if heir == "is unpaired":
        new.run("unpair", new.address, "--yes")
    else:
        attach(make_cluster(shards=1, replicas=0), new, "--yes")
    node.resume()
    wait_until(lambda: str(node.call("SET", "a", 1)).startswith("STANDBY"), "the old source to stop")
    assert new.call("SET", "a", 2) == "OK"


def test_a_partial_force_leaves_an_old_sources_other_shards_alone(make_cluster):
    source, standby = old_nodes(make_cluster, shards=2), make_cluster(shards=2)
    attach(standby, source)
    keys = [standby.key(0), standby.key(1)]
    for side in (source, standby):
        side.run("user", side.address, "quorate-standby", "--delete")
    leave_one_copy(standby)
    forced = standby.run("promote", standby.address, "--source-gone", "--yes", check=False)
    assert "The other slots take writes" in forced.stderr
    assert source.primary(1).call("INCR", keys[1]).code == "STANDBY"
    assert source.primary(0).call("INCR", keys[0]) == 1
