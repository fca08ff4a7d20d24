"""A gateway's clients go on as soon as there is a path to their primary, wherever that is."""

import ssl
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor, wait

import pytest
from harness import Connection, wait_until
from harness.network import add_rules, cut, drop_packets, in_group, ports_of, private_network
from test_certificates import issue


@pytest.fixture(autouse=True)
def network():
    with private_network():
        yield


@pytest.mark.parametrize("blocked", [False, True])
def test_links_that_a_firewall_has_forgotten_are_replaced(make_cluster, blocked):
    cluster = make_cluster(shards=1, replicas=0)
    gateway, node = cluster.add_gateway(hold_time=60, doubt_time=60), cluster.primary()
    with gateway.connect(9) as client:
        assert client.call("INCR", "n") == 1
        if blocked:
            client.send(("BLPOP", "jobs", 0))
            wait_until(lambda: node.info()["blocked_clients"] == "1", "the wait")
        drop_packets(*(f"tcp sport {node.port} tcp dport {port}" for port in ports_of(gateway, node)))
        if blocked:
            assert node.call("RPUSH", "jobs", "a", "b") == 2
            assert client.read() == ["jobs", "a"] and node.call("LRANGE", "jobs", 0, -1) == ["b"]
        else:
            assert client.call("INCR", "n") == 2


def test_a_node_that_is_only_paused_keeps_its_links(make_cluster):
    cluster = make_cluster(shards=1, replicas=0)
    gateway, node = cluster.add_gateway(hold_time=60), cluster.primary()
    with gateway.connect() as client:
        assert client.call("INCR", "n") == 1
        node.pause()
        client.send(("INCR", "n"))
        time.sleep(1)
        node.resume()
        assert client.read() == 2 and gateway.metric("links_lost_total") == 0


@pytest.mark.slow
def test_a_blocked_client_follows_its_slot_for_longer_than_the_hold_time(make_cluster):
    cluster = make_cluster(shards=2, replicas=0)
    gateway, key = cluster.add_gateway(hold_time=3), cluster.key(1)
    with gateway.connect() as client:
        client.send(("BLPOP", key, 0))
        wait_until(lambda: cluster.primary(1).info()["blocked_clients"] == "1", "the wait")
        end = time.monotonic() + 5
        while time.monotonic() < end:
            for shards in 1, 2:
                cluster.run("reshard", cluster.address, "--shards", shards, "--yes")
        assert gateway.call("RPUSH", key, "job") == 1 and client.read() == [key, "job"]


@pytest.mark.slow
@pytest.mark.parametrize("direction", ["dport", "sport"])
def test_a_long_transfer_outlasts_short_drops(make_cluster, direction):
    """The value needs 4 s of a path that is never whole for over 1.5 s."""
    cluster = make_cluster(shards=1, replicas=0)
    gateway, node, value = cluster.add_gateway(), cluster.primary(), "x" * 20_000_000
    assert node.call("SET", "k", value) == "OK"
    add_rules("output", f'tcp {direction} {node.port} meta priority set "1:1"')
    for rule in (
        "qdisc add dev lo root handle 1: htb",
        "class add dev lo classid 1:1 htb rate 40mbit quantum 66000",
    ):
        subprocess.run(["tc", *rule.split()], check=True)
    command, expected = (("SET", "k", value), "OK") if direction == "dport" else (("GET", "k"), value)
    with gateway.connect(60) as client, ThreadPoolExecutor() as pool:
        reply = pool.submit(client.call, *command)
        while not wait([reply], 1.5).done:
            drop_packets(f"tcp dport {node.port}", f"tcp sport {node.port}")
            time.sleep(0.5)
            subprocess.run(["nft", "flush chain ip test input"], check=True)
        assert reply.result() == expected


def test_a_gateway_leaves_the_nodes_that_a_recovery_has_left_out(make_cluster):
    cluster = make_cluster(shards=1, start=False)
    for node in cluster.nodes:
        node.wrapper = in_group(node.port)
    cluster.start()
    cluster.create(1, 2)
    gateway, (*others, survivor) = cluster.add_gateway(), cluster.copies()
    assert gateway.call("SET", "k", "old") == "OK"
    with gateway.connect() as through, others[0].connect() as direct:
        cut([survivor], others)
        wait_until(lambda: str(survivor.address) not in str(others[0].call("GATEWAY", "MAP")))
        fetched = gateway.metric("map_updates_total")
        wait_until(lambda: gateway.metric("map_updates_total") > fetched + 1, "the gateway to forget it")
        assert direct.call("SUBSCRIBE", "news") and through.call("SUBSCRIBE", "news")
        recover = "recover", survivor.address, "--yes", *cluster.gone(others)
        wait_until(lambda: "The roll is lost" in cluster.run(*recover, check=False).stdout)
        subprocess.run(["nft", "flush ruleset"], check=True)
        wait_until(lambda: "recovered under a new id" in gateway.log(), "the gateway to follow")
        assert wait_until(lambda: gateway.call("GET", "k")) == "old"
        for subscriber in through, direct:
            with pytest.raises(ConnectionError):
                subscriber.read()
    assert others[0].call("SUBSCRIBE", "news").code == "TRYAGAIN"


def test_a_gateway_does_not_follow_a_recovery_that_serves_nothing(make_cluster):
    cluster = make_cluster(shards=1, spares=1, start=False)
    for node in cluster.nodes:
        node.wrapper = in_group(node.port)
    cluster.start()
    cluster.create(1, 2)
    copies = cluster.copies()
    (spare,) = set(cluster.nodes) - set(copies)
    gateway = cluster.add_gateway(start=False)
    gateway.wrapper = spare.wrapper
    gateway.start()
    assert gateway.call("SET", "k", 1) == "OK"
    cut([spare], copies)
    recover = "recover", spare.address, "--yes", "--timeout", 5, *cluster.gone(copies)
    wait_until(lambda: "The roll is recovered" in cluster.run(*recover, check=False).stdout)
    wait_until(
        lambda: "under a new id" in gateway.log() or not gateway.metric("ready"), "it to meet the spare"
    )
    subprocess.run(["nft", "flush ruleset"], check=True)
    spare.kill()
    assert wait_until(lambda: gateway.call("GET", "k"), "the gateway to serve again") == "1"


def test_an_element_that_a_dead_link_has_popped_comes_at_once(make_cluster):
    cluster = make_cluster(shards=1, replicas=0)
    gateway, node = cluster.add_gateway(), cluster.primary()
    with gateway.connect(8) as client:
        client.send(("BLPOP", "jobs", 0))
        wait_until(lambda: node.info()["blocked_clients"] == "1", "the wait")
        drop_packets(*(f"tcp sport {port}" for port in ports_of(gateway, node)))
        wait_until(lambda: node.info()["blocked_clients"] == "2", "the second send")
        assert node.call("RPUSH", "jobs", "a") == 1
        assert client.read() == ["jobs", "a"] and node.info()["blocked_clients"] == "0"


def test_a_gateway_follows_the_later_of_two_recoveries_and_does_not_go_back(make_cluster):
    cluster = make_cluster(shards=1)
    _, first, second = cluster.copies()
    gateway = cluster.add_gateway()
    assert gateway.call("SET", "k", "old") == "OK"
    cluster.kill(cluster.nodes)

    def serve_alone(node):
        node.start()
        recover = "recover", node.address, "--yes", "--timeout", 5, *cluster.gone()
        wait_until(lambda: cluster.run(*recover, check=False) and node.call("GET", "k") == "old")

    for node in first, second:
        serve_alone(node)
        wait_until(lambda: gateway.call("GET", "k") == "old", "the gateway to follow")
        node.kill()
    first.start()
    wait_until(lambda: first.call("GET", "k") == "old", "the first side to serve again")
    assert gateway.call("GET", "k").code == "TRYAGAIN"


@pytest.mark.parametrize("verdict", ["drop", "reject with tcp reset"])
def test_a_gateway_goes_around_a_blocked_path_and_comes_back(make_cluster, verdict):
    cluster = make_cluster(shards=1, env={"QUORATE_PASSWORD": "a long enough password"})
    gateway, (primary, *replicas) = cluster.add_gateway(start=False), cluster.copies()
    gateway.wrapper, gateway.env = in_group(gateway.port), cluster.env
    gateway.start()
    large = "x" * 20_000_000
    with gateway.connect() as client, gateway.connect() as consumer:
        assert client.call("INCR", "n") == 1
        consumer.send(("BLPOP", "jobs", 0))
        wait_until(lambda: primary.info()["blocked_clients"] == "1", "the wait")
        add_rules("output", f"meta skgid {gateway.port} tcp dport {primary.port} {verdict}")
        assert client.call("INCR", "n") == 2 and gateway.metric("detours") == 1
        assert client.call("SET", "large", large) == "OK" and client.call("GET", "large") == large
        assert client.call("RPUSH", "jobs", "a") == 1 and consumer.read() == ["jobs", "a"]

        gateway.wait_logged("through the node at")
        next(node for node in replicas if f"through the node at {node.address}" in gateway.log()).pause()
        assert client.call("INCR", "n") == 3 and cluster.primary() is primary

        subprocess.run(["nft", "flush", "ruleset"], check=True)
        wait_until(lambda: gateway.metric("detours") == 0, "the direct path")
        assert client.call("INCR", "n") == 4


def test_a_node_relays_only_for_a_login_and_only_to_its_peers(make_cluster):
    cluster = make_cluster(shards=1, env={"QUORATE_PASSWORD": "a long enough password"})
    (primary, relay, _), stranger = cluster.copies(), make_cluster(shards=1, replicas=0).primary()
    with Connection(relay.host, relay.port) as anonymous:
        assert anonymous.call("GATEWAY", "RELAY", primary.address).code == "NOAUTH"
    with relay.connect() as client:
        for address in stranger.address, relay.address, f"{primary.host}:{primary.port + 10000}", "":
            assert client.call("GATEWAY", "RELAY", address).code == "ERR"
        assert client.call("GATEWAY", "RELAY", primary.address) == "OK"
        assert client.call("INCR", "n").code == "NOAUTH"
        assert client.call("AUTH", cluster.password) == "OK" and client.call("INCR", "n") == 1


def test_a_detour_works_with_tls(make_cluster, folder):
    issue(folder, "root", authority=True)
    files, authority = issue(folder, "node", "root"), folder / "root.pem"
    env = {"QUORATE_TLS_CA_FILE": str(authority)}
    cluster = make_cluster(1, start=False, env=env, tls="all", tls_ca_file=authority, **files)
    cluster.tls = ssl.create_default_context(cafile=authority)
    cluster.start()
    cluster.create(1, 2)
    gateway = cluster.add_gateway(start=False, tls_ca_file=authority)
    gateway.wrapper = in_group(gateway.port)
    add_rules("output", f"meta skgid {gateway.port} tcp dport {cluster.primary().port} drop")
    gateway.start()
    assert gateway.call("INCR", "n") == 1 and gateway.metric("detours") == 1
