"""Upgrades to a later release, for which quorate_next stands: see tests/upgrade."""

import hmac
import socket
import struct

import pytest
from harness import QUORATE, wait_until

NEXT = QUORATE + "_next"


@pytest.fixture
def cluster(make_cluster):
    """Three shards that compact often."""
    return make_cluster(compact_after="8mb")


# Under a sanitizer the nodes cannot carry 2,000 large values a second, and the backlog would time out.
@pytest.fixture(
    params=[(100, 2000), (40_000, 40), pytest.param((40_000, 2000), marks=pytest.mark.slow)], ids=str
)
def traffic(request, cluster, load):
    size, rate = request.param
    return load(cluster, value_size=size, rate=rate, keys=min(50_000, 40_000_000 // size), timeout=30)


def levels(cluster):
    """Those in force, as the nodes know them."""
    return {node.admin("STATUS")["protocol_level"] for node in cluster.awake()}


def install(cluster, node, program):
    assert node.terminate() == 0
    node.program = program
    logged = len(node.log())
    node.start()
    cluster.wait_healthy()
    assert "taking a full copy" not in node.log()[logged:] and "damaged" not in node.log()


def test_a_rolling_upgrade_under_load_costs_no_error(cluster, traffic):
    (present,) = levels(cluster)
    nodes = sorted(cluster.nodes, key=lambda node: node.rack)
    install(cluster, nodes[0], NEXT)
    install(cluster, nodes[0], QUORATE)  # Until the level rises, there is a way back.
    for node in nodes:
        assert levels(cluster) == {present}
        install(cluster, node, NEXT)
    later = nodes[0].admin("NODE")["protocol_level"]
    assert later > present
    wait_until(lambda: levels(cluster) == {later}, "the level to rise")
    traffic.wait_served()
    assert traffic.finish()["errors"] == 0
    cluster.wait_identical()


def test_two_releases_fail_over_to_each_other_and_exchange_full_copies(cluster, traffic):
    for node in cluster.rack("rack-1"):
        node.program = NEXT
        node.restart(empty=True)
        cluster.wait_healthy()
    cluster.run("set", cluster.address, "maxclients", 700)
    for rack in ("rack-2", "rack-3", "rack-1"):
        cluster.kill(cluster.rack(rack))
        traffic.wait_served()
        for node in cluster.rack(rack):
            node.wipe()
        cluster.start(cluster.rack(rack))
        cluster.wait_healthy()
    traffic.finish()
    wait_until(lambda: all(node.call("CONFIG", "GET", "maxclients")[1] == "700" for node in cluster.nodes))
    cluster.wait_identical()


def test_a_program_below_the_level_in_force_is_refused_and_told_why(make_cluster):
    cluster = make_cluster(shards=1, start=False)
    for node in cluster.nodes:
        node.program = NEXT
    cluster.start()
    cluster.create(1, 2)

    newcomer = cluster.add_node()
    wait_until(lambda: "install a later release on this node" in newcomer.log(), "the newcomer to say why")
    assert "install a later release on it" in "".join(node.log() for node in cluster.copies())
    assert newcomer.admin("NODE")["cluster"] is None and len(cluster.status()["nodes"]) == 3

    member = cluster.replicas()[0]
    member.kill()
    member.program = QUORATE
    member.start(wait=False)
    assert member.wait_down() == 1 and "this node cannot start: it knows protocol level" in member.log()


def test_a_release_before_protocol_levels_is_refused_by_name(make_cluster):
    node = make_cluster(shards=1).primary()
    bus, advice = (node.host, node.port + 10000), "it runs release 56c292e or an earlier one"
    # Sender, receiver and number; then the addressee and the old format's first byte.
    datagram = struct.pack("<QQQQB", 1, int(node.admin("NODE")["run"], 16), 1, 0, 1)
    with socket.socket(type=socket.SOCK_DGRAM) as old:
        old.sendto(datagram + hmac.digest(b"quorate bus 1:", datagram, "sha256")[:16], bus)
    wait_until(
        lambda: any(advice in event["text"] for event in node.admin("EVENTS")), "the datagram's refusal"
    )
    with socket.create_connection(bus) as link:
        link.sendall(b"QRLINK1".ljust(32, b"\0"))
        assert link.recv(1) == b""
    wait_until(lambda: node.log().count(advice) == 2, "the link's refusal")
