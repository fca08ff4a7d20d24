"""Zones sit above racks, and the loss of one stops no writes."""

import pytest
from harness import wait_until

SAFE = "The loss of any one zone, rack or host would stop no writes."


def make_region(make_cluster, zones, shards=4):
    cluster = make_cluster(shards=0, start=False)
    for n in range(3 * shards):
        cluster.add_node(f"rack-{n // len(zones) % 3}", start=False, zone=zones[n % len(zones)], host=f"h{n}")
    cluster.start()
    cluster.create(shards, 2)
    return cluster


def zones_of(nodes):
    return sorted(node.settings["zone"] for node in nodes)


def test_primaries_move_to_a_zone_whose_loss_stops_no_shard(make_cluster):
    cluster = make_region(make_cluster, "abc")
    assert [zones_of(cluster.copies(shard)) for shard in range(4)] == [["a", "b", "c"]] * 4
    assert "availability_zone:b" in cluster.nodes[1].call("INFO")
    cluster.run("set", cluster.address, "primary-zone", "d")
    wait_until(lambda: "no node is in that zone" in str(cluster.status()["problems"]), "the warning")
    cluster.run("set", cluster.address, "primary-zone", "B")
    wait_until(lambda: zones_of(map(cluster.primary, range(4))) == ["b"] * 4, "the hand-overs", 60)
    wait_until(lambda: SAFE in cluster.run("status", cluster.address).stdout, "the new voters")
    keys = [cluster.key(shard) for shard in range(4)]
    assert [cluster.call("INCR", key) for key in keys] == [1] * 4
    cluster.kill(cluster.nodes[1::3])
    assert [cluster.call("INCR", key) for key in keys] == [2] * 4


def test_new_nodes_of_a_zone_that_is_out_are_taken_and_other_spares_are_kept(make_cluster):
    cluster = make_region(make_cluster, "abc", shards=3)
    kept = {cluster.add_node(zone=zone, host=f"spares-{zone}") for zone in "bddd"}
    cluster.wait_healthy()
    cluster.kill(cluster.nodes[0:9:3])
    new = {cluster.add_node(zone="a", host="new") for _ in range(2)}
    copies = lambda: {node for shard in range(3) for node in cluster.copies(shard)}  # noqa: E731
    wait_until(lambda: new <= copies(), "the new nodes to be in sync")
    assert not kept & copies()


def test_status_names_the_zones_whose_loss_would_stop_writes(make_cluster):
    cluster = make_region(make_cluster, "ab", shards=2)
    text = cluster.run("status", cluster.address, check=False).stdout
    assert "The loss of zone a would stop writes" in text and "The loss of zone b would stop writes" in text
    assert "a/rack-0" in text and "b/rack-0" in text and "The loss of host" not in text


@pytest.mark.parametrize(("option", "drained"), [(("--zone", "A"), 4), (("--rack", "a/rack-0"), 2)])
def test_a_zone_or_one_of_its_racks_is_drained(make_cluster, option, drained):
    cluster = make_region(make_cluster, "abc")
    cluster.run("drain", cluster.nodes[1].address, *option)
    assert [node["zone"] for node in cluster.status()["nodes"] if node["draining"]] == ["a"] * drained
