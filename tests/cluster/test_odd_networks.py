"""Networks that translate addresses, or carry only small packets."""

import pytest
from harness import wait_until
from harness.network import add_rules, drop_packets, in_group, private_network


@pytest.fixture(autouse=True)
def network():
    with private_network():
        yield


def test_a_cluster_forms_where_packets_over_1280_bytes_vanish(make_cluster):
    drop_packets("meta l4proto udp meta length > 1260")  # IPv6's header is 20 bytes longer.
    cluster = make_cluster(start=False)
    for node in cluster.nodes:
        node.settings["host"] = f"{node.port}.".ljust(64, "x")
    cluster.start()
    cluster.run("create", "--replicas", 2, *[node.address for node in cluster.nodes], timeout=30)
    cluster.wait_healthy()


def test_a_node_whose_datagrams_come_from_a_low_port_is_answered(make_cluster):
    cluster = make_cluster(shards=1)
    node = cluster.add_node(start=False)
    bus = node.port + 10000
    add_rules("output", f"udp sport {bus} udp sport set 4000", f"udp dport 4000 udp dport set {bus}")
    node.start()
    wait_until(lambda: node.admin("NODE")["ready"], "the node to join", timeout=20)


def test_the_bus_may_have_any_port_inside_and_any_address_outside(make_cluster):
    cluster = make_cluster(shards=1, start=False)
    plain, mapped, apart = cluster.nodes
    plain.port, plain.settings["bus_port"] = 60000, 4001
    mapped.settings |= {"bus_port": 4002, "announce_bus": 4102}
    apart.settings |= {"bus_port": 4003, "announce_bus": "127.0.0.3:4003"}
    for protocol in ("tcp", "udp"):
        add_rules(
            "output",
            f"{protocol} dport 4002 drop",
            f"{protocol} dport 4102 {protocol} dport set 4002",
            f"{protocol} sport 4002 {protocol} sport set 4102",
            f"{protocol} dport 4003 ip daddr 127.0.0.1 drop",
            f"{protocol} dport 4003 ip daddr 127.0.0.3 ip daddr set 127.0.0.1",
            f"{protocol} sport 4003 ip saddr set 127.0.0.3",
        )
    for node in cluster.nodes:
        node.seeds = [f"{mapped.address}@4102", f"{apart.address}@127.0.0.3:4003"]
    cluster.start()
    cluster.create(1, 2)
    assert f"{mapped.address}@4102 " in plain.call("CLUSTER", "NODES")
    for node in cluster.nodes:
        if cluster.primary() is not node:
            assert node.call("CLUSTER", "FAILOVER") == "OK"
        assert cluster.call("SET", "key", node.port) == "OK"
        cluster.wait_healthy()
    plain.restart(empty=True)
    cluster.wait_healthy()
    cluster.wait_identical()


def test_joiners_that_get_only_small_packets_are_replaced(make_cluster):
    """Sockets are told apart by their process's group."""
    cluster = make_cluster(shards=1, start=False)
    for number, node in enumerate(cluster.nodes):
        node.wrapper = in_group(4200 + number)
    cluster.start()
    cluster.create(1, 2)
    primary, choked, doomed = cluster.copies()
    assert cluster.call("SET", "key", "x" * 100_000) == "OK"
    spare = cluster.add_node(doomed.rack, start=False)
    spare.wrapper = in_group(4203)
    spare.start()
    healthy = [cluster.add_node(choked.rack), cluster.add_node(choked.rack)]
    wait_until(lambda: all(node.admin("NODE")["ready"] for node in cluster.nodes))

    for node in (choked, spare):
        add_rules("output", f"tcp dport {primary.port + 10000} meta skgid {node.wrapper[-1]} ct mark set 1")
    drop_packets("ct mark 1 meta length > 1400")
    assert primary.call("SET", "key", "y" * 100_000) == "OK" and choked not in cluster.copies()
    doomed.kill()
    wait_until(lambda: set(cluster.copies()) == {primary, *healthy}, "the healthy spares", timeout=40)
    assert cluster.call("SET", "key", "z") == "OK"


def test_slots_move_to_a_single_copy_that_their_source_cannot_dial(make_cluster):
    cluster = make_cluster(shards=3, replicas=0)
    key = cluster.key(2)
    assert cluster.call("SET", key, "kept") == "OK"
    for shard in 0, 1:
        drop_packets(f"tcp dport {cluster.primary(shard).port + 10000} tcp flags == syn")
    cluster.run("reshard", cluster.address, "--shards", 2, "--yes")
    assert cluster.shard_of(key) != 2 and cluster.call("GET", key) == "kept"
