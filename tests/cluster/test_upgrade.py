"""Upgrades to a later release, for which quorate_next stands, or with `make upgrade-test` from 0.3.1."""

import hashlib
import hmac
import itertools
import json
import os
import re
import shutil
import socket
import struct
import subprocess
import time

import pytest
from harness import QUORATE, Error, quorate, wait_until
from harness.network import cut, in_group, private_network
from message_traffic import MessageTraffic
from test_released_files import check_answers, unpack

EARLIER = os.environ.get("QUORATE_EARLIER")
OLD, NEW = (EARLIER, QUORATE) if EARLIER else (QUORATE, QUORATE + "_next")
COUNT = "return redis.call('INCR', KEYS[1])"
LIBRARY = (
    "#!lua name=counts\nredis.register_function('count', function(k) return redis.call('INCR', k[1]) end)"
)


@pytest.fixture
def cluster(make_cluster):
    """Three shards of the old program that compact often."""
    cluster = make_cluster(compact_after="8mb", start=False)
    for runner in (cluster, *cluster.nodes):
        runner.program = OLD
    cluster.start()
    cluster.create(3, 2)
    return cluster


# Under a sanitizer the nodes cannot carry 2,000 large values a second, so they get a closed loop.
@pytest.fixture(
    params=[(100, 2000), (40_000, 0), pytest.param((40_000, 2000), marks=pytest.mark.slow)], ids=str
)
def traffic(request, cluster, load):
    size, rate = request.param
    keys = min(50_000, 40_000_000 // size)
    bench = load(cluster, value_size=size, rate=rate, connections=24 if rate else 3, keys=keys, timeout=30)
    began = time.time()

    def await_compactions():
        """So that a closed loop writes at least `compact-after` bytes to each shard, however slow it is."""
        snapshots = [node.dir / "snapshot" for node in cluster.nodes if not rate]
        saved = lambda: all(path.exists() and path.stat().st_mtime > began for path in snapshots)  # noqa: E731
        wait_until(saved, "every node to compact", 120)

    bench.await_compactions = await_compactions
    return bench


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
    install(cluster, nodes[0], NEW)
    install(cluster, nodes[0], OLD)  # Until the level rises, there is a way back.
    for node in nodes:
        assert levels(cluster) == {present}
        install(cluster, node, NEW)
    later = nodes[0].admin("NODE")["protocol_level"]
    assert later > present
    wait_until(lambda: levels(cluster) == {later}, "the level to rise")
    traffic.await_compactions()
    traffic.wait_served()
    assert traffic.finish()["errors"] == 0, traffic.log()[-4000:]
    cluster.wait_identical()


def test_a_rack_dies_halfway_through_an_upgrade_and_both_gateways_carry_on(cluster, load):
    traffic = load(cluster, rate=2000, timeout=30)
    (present,) = levels(cluster)
    gateways = [cluster.add_gateway(start=False) for _ in range(2)]
    for gateway, program in zip(gateways, (OLD, NEW)):
        gateway.program = program
        gateway.start()
    keys = [cluster.key(shard) for shard in range(3)]
    counts = itertools.count(1)
    with gateways[0].connect() as old, gateways[1].connect() as new, MessageTraffic() as messages:
        loaded = old.call("SCRIPT", "LOAD", COUNT)
        assert old.call("FUNCTION", "LOAD", LIBRARY) == "counts"
        for gateway in gateways:
            messages.subscribe(gateway)
            messages.publish(gateway)

        def count_at_both():
            fresh = f"{COUNT} -- {time.time()}"
            evaluated = hashlib.sha1(fresh.encode()).hexdigest()
            scripts = [("EVALSHA", loaded), ("FCALL", "count"), ("EVAL", fresh), ("EVALSHA", evaluated)]
            for client in old, new:
                for words in [("INCR",), *((*script, 1) for script in scripts)]:
                    assert client.pipeline([(*words, key) for key in keys]) == [next(counts)] * 3, words
            messages.await_messages()

        for node in cluster.rack("rack-1") + cluster.rack("rack-2")[:1]:
            install(cluster, node, NEW)
            count_at_both()
        cluster.kill(cluster.rack("rack-2"))
        count_at_both()
        traffic.wait_served()
        cluster.start(cluster.rack("rack-2"))
        cluster.wait_healthy()
        for node in cluster.rack("rack-2")[1:] + cluster.rack("rack-3"):
            install(cluster, node, NEW)
            count_at_both()
        wait_until(lambda: min(levels(cluster)) > present, "the level to rise")
        count_at_both()
        cluster.kill(cluster.rack("rack-1"))  # The old gateway now meets a failover at the new level.
        count_at_both()
        cluster.start(cluster.rack("rack-1"))
        cluster.wait_healthy()
        messages.check()
    traffic.wait_served()
    traffic.finish()
    cluster.wait_identical()


def test_status_shows_each_nodes_release_and_the_level_in_force(cluster):
    old, new = (quorate("--version", program=each).stdout.split()[1] for each in (OLD, NEW))
    (present,) = levels(cluster)
    first, *rest = cluster.nodes
    releases = lambda: {node["id"]: node["release"] for node in first.admin("STATUS")["nodes"]}  # noqa: E731
    cluster.program = NEW
    install(cluster, first, NEW)
    # Below level 5, only a node's highest level travels, and that gives no last digit of 0.4.
    assert new.startswith(releases()[first.id]) and {releases()[node.id] for node in rest} == {old}
    for node in first, rest[0]:
        text = cluster.run("status", node.address, "--all").stdout
        assert f"Protocol level {present} is in force" in text
        assert re.search(rf"{rest[0].id}.* {old}\b", text)
    for node in rest:
        install(cluster, node, NEW)
    wait_until(lambda: set(releases().values()) == {new} and min(levels(cluster)) > present, "one release")
    assert f"is in force. 9 nodes run {new}.\n" in cluster.run("status", first.address).stdout


def test_messages_are_delivered_or_their_subscribers_closed_throughout_an_upgrade(cluster):
    (present,) = levels(cluster)
    gateways = [cluster.add_gateway(start=False) for _ in range(2)]
    for gateway, program in zip(gateways, (OLD, NEW)):
        gateway.program = program
        gateway.start()
    nodes = sorted(cluster.nodes, key=lambda node: node.rack)
    with MessageTraffic() as traffic:
        for server in *gateways, nodes[0], nodes[-1]:
            traffic.subscribe(server)
            traffic.publish(server)
        for shard, gateway in enumerate(gateways):
            traffic.publish(gateway, cluster.key(shard))
        for node in nodes:
            traffic.await_messages()
            install(cluster, node, NEW)
        wait_until(lambda: min(levels(cluster)) > present, "the level to rise")
        traffic.await_messages()
        hub = cluster.primary(0)
        hub.kill()
        cluster.wait_for_heir(0, hub)
        hub.start()
        traffic.await_messages()
        traffic.check()


def test_two_releases_fail_over_to_each_other_and_exchange_full_copies(cluster, traffic):
    for node in cluster.rack("rack-1"):
        node.program = NEW
        node.restart(empty=True)
        cluster.wait_healthy()
    cluster.run("set", cluster.address, "maxclients", 700)
    for node in cluster.nodes:
        cluster.run("user", node.address, "trips", "+get +set +get")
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


def test_a_killed_shard_goes_back_to_the_earlier_release_with_the_writes_in_its_rings(make_cluster):
    cluster = make_cluster(shards=2, ack_after="memory", start=False)
    for runner in (cluster, *cluster.nodes):
        runner.program = OLD
    cluster.start()
    cluster.create(2, 2)
    nodes = cluster.copies(0)
    for turn, program in enumerate([NEW, OLD, NEW, OLD]):
        keys = [f"fare:{turn}:{number}" for number in range(20)]
        assert {cluster.call("SET", key, key) for key in keys} == {"OK"}
        cluster.kill(nodes)
        for node in nodes:
            node.program = program
        cluster.start(nodes)
        cluster.wait_healthy()
        assert [cluster.call("GET", key) for key in keys] == keys


def test_a_program_below_the_level_in_force_is_refused_and_told_why(make_cluster):
    cluster = make_cluster(shards=1, start=False)
    for node in cluster.nodes:
        node.program = NEW
    cluster.start()
    cluster.create(1, 2)

    cluster.program = OLD
    newcomer = cluster.add_node()
    wait_until(lambda: "install a later release on this node" in newcomer.log(), "the newcomer to say why")
    wait_until(lambda: any("install a later release on it" in node.log() for node in cluster.copies()))
    assert newcomer.admin("NODE")["cluster"] is None and len(cluster.status()["nodes"]) == 3

    member = cluster.replicas()[0]
    member.kill()
    member.program = OLD
    member.start(wait=False)
    assert member.wait_down() == 1 and "this node cannot start: it knows protocol level" in member.log()


def test_a_release_before_protocol_levels_is_refused_by_name(make_cluster):
    node = make_cluster(shards=1).primary()
    bus, advice = (node.host, node.port + 10000), "it runs a release before 0.3.1"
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


def test_a_node_of_level_3_is_refused_by_name(make_cluster):
    node = make_cluster(shards=1, start=False).nodes[0]
    node.start()
    old = node.admin("NODE") | {"protocol_level": 3}
    refusal = node.admin("CREATE", nodes=[old], shards=1, replicas=0)
    assert "upgrade every node to 0.3.1 first" in str(refusal)


def test_a_half_upgraded_cluster_is_restored_whole(cluster, folder):
    keys, backup = [cluster.key(shard) for shard in range(3)], folder / "backup"
    assert [cluster.call("SET", key, "saved") for key in keys] == ["OK"] * 3
    for node in cluster.copies(0):
        install(cluster, node, NEW)
    cluster.program = NEW
    cluster.run("backup", cluster.address, backup)
    for options in [], ["--match", "*"]:
        assert [cluster.call("SET", key, "later") for key in keys] == ["OK"] * 3
        cluster.run("restore", cluster.address, backup, "--replace", "--yes", *options)
        assert [cluster.call("GET", key) for key in keys] == ["saved"] * 3


def test_a_gateways_links_take_up_the_new_level(cluster):
    gateway, last = cluster.add_gateway(start=False), cluster.replicas(0)[0]
    for node in cluster.nodes:
        if node is not last:
            install(cluster, node, NEW)
    shard = next(shard for shard in (1, 2) if cluster.primary(shard) is not last)
    key = cluster.key(shard)
    charge = [("MULTI",), ("ONCE", f"{key}token", 600_000, "INCR", key), ("SET", f"{key}log", 1), ("EXEC",)]
    gateway.program = NEW
    gateway.start()
    with gateway.connect() as client:
        assert client.pipeline(charge)[-1] == [1, "OK"]
        install(cluster, last, NEW)
        later = last.admin("NODE")["protocol_level"]
        wait_until(lambda: levels(cluster) == {later}, "the level to rise")
        assert client.call("SETRANGE", f"{key}ballast", 4 << 20, "x") > 0
        assert client.call("CONFIG", "SET", "maxmemory", "1mb") == "OK"
        wait_until(lambda: "OOM" in str(client.call("SET", f"{key}log", 1)), "a full shard")
        wait_until(lambda: str(client.pipeline(charge)[-1]).startswith("INDOUBT"), "doubt of the repeat", 30)


def test_recover_goes_back_to_a_half_upgraded_side_or_says_to_upgrade(make_cluster):
    with private_network():
        cluster = make_cluster(shards=1, start=False)
        survivor, *others = cluster.nodes
        for node, program in zip(cluster.nodes, (NEW, NEW, OLD), strict=True):
            node.program, node.wrapper = program, in_group(node.port)
        cluster.start()
        cluster.create(1, 2)

        def recover(node, gone):
            done = cluster.run("recover", node.address, "--yes", *cluster.gone(gone), check=False)
            return done.stdout + done.stderr

        cut([survivor], others)
        wait_until(lambda: "The roll is recovered" in recover(survivor, others))
        subprocess.run(["nft", "flush ruleset"], check=True)
        wait_until(lambda: all("without this node" in str(node.call("GET", "trip")) for node in others))
        survivor.kill()
        wait_until(
            lambda: re.search("The roll is recovered|upgrade this side", recover(others[0], [survivor]))
        )


if EARLIER:

    def test_an_older_running_cluster_is_refused_with_the_way_up(make_cluster, folder):
        """Five nodes of 0.2.1 have been upgraded to 0.3.1, and the sixth is dead, so the level is still 2."""
        saved = unpack("119f35b", "disk-stopped", folder)
        cluster = make_cluster(shards=2, start=False)
        cluster.program = OLD
        recorded = json.loads((saved / "nodes.json").read_text())
        for node, old in zip(cluster.nodes, recorded, strict=True):
            node.rack, node.program = old["rack"], OLD
            shutil.copytree(saved / old["id"], node.dir)
        late = cluster.nodes.pop()
        dead, upgraded, advice = recorded[-1]["id"], cluster.nodes[-1], "upgrade every node to 0.3.1 first"
        cluster.start()
        wait_until(lambda: len(cluster.status()["nodes"]) == 6 and levels(cluster) == {2})
        for tool, *rest in [
            ("status",),
            ("reshard", "--shards", 1, "--yes"),
            ("recover", "--yes"),
            ("backup", folder / "backup"),
        ]:
            assert advice in quorate(tool, cluster.address, *rest, program=NEW, check=False).stderr, tool
        gateway = cluster.add_gateway(start=False)
        gateway.program = NEW
        gateway.start(wait=False)
        wait_until(lambda: advice in gateway.log(), "the gateway to say why")
        with gateway.connect() as client:
            assert isinstance(client.call("SET", "a", 1), Error)

        upgraded.kill()
        upgraded.program = NEW
        upgraded.start()
        wait_until(lambda: "run release 0.3.1 on it" in upgraded.log(), "the node to say why")
        assert re.search(f"{advice}.* {dead[:8]}", upgraded.log())

        # The way on that the node gave.
        upgraded.kill()
        upgraded.program = OLD
        upgraded.start()
        cluster.nodes.append(late)
        late.start()
        wait_until(lambda: levels(cluster) == {4}, "the level to rise")
        cluster.wait_healthy()
        for node in cluster.nodes:
            install(cluster, node, NEW)
        check_answers(cluster, saved)
        wait_until(lambda: gateway.call("SET", "a", 1) == "OK", "the gateway to serve")
