"""A source and its standby are upgraded node by node, in either order."""

import pytest
from fare_holds import FareHolds
from harness import wait_until
from test_standby import attach
from test_upgrade import NEW, OLD, install, levels


def old_cluster(make_cluster):
    cluster = make_cluster(shards=1, start=False)
    for runner in (cluster, *cluster.nodes):
        runner.program = OLD
    cluster.start()
    cluster.create(1, 2)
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
    pairing = used.run("standby", used.address, "--of", source.address, check=False)
    assert pairing.returncode == 0 or "Upgrade its nodes" in pairing.stderr
    assert source.call("SET", "a", "1") == "OK"
