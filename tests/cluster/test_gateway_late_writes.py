"""A write that was left in doubt does not undo its client's next one, though either may have no key."""

import subprocess

import pytest
from harness import wait_until
from harness.network import add_rules, drop_packets, ports_of, private_network


@pytest.fixture(autouse=True)
def network():
    with private_network():
        yield


def run(*words):
    return subprocess.run(words, capture_output=True, text=True, check=True).stdout


def cut_links(gateway, node):
    """The chain `output` keeps new ones from being made."""
    drop_packets(*(f"tcp sport {port}" for port in ports_of(gateway, node)))
    add_rules("output", f"tcp dport {node.port} tcp flags syn drop")


def is_delivered(node):
    links = run("ss", "-Htn", "dport", f"= :{node.port}").splitlines()
    return all(link.split()[2] == "0" for link in links)


@pytest.mark.slow
@pytest.mark.parametrize("late", ["flush", "set"])
def test_a_write_in_doubt_and_a_flush_keep_their_order(make_cluster, late):
    cluster = make_cluster(shards=1, replicas=0)
    gateway, node = cluster.add_gateway(hold_time=1, doubt_time=1), cluster.primary()
    large = ("SET", "k", "x" * 1_100_000)  # It takes a link and a session of its own.
    first, second = (("FLUSHALL",), large) if late == "flush" else (large, ("FLUSHALL",))
    with gateway.connect() as client:
        wait_until(lambda: client.call(*large) == client.call("FLUSHALL") == "OK", "both kinds of link")
        cut_links(gateway, node)
        assert client.call(*first).code == "INDOUBT"
        run("nft", "flush chain ip test output")
        wait_until(lambda: client.call(*second) == "OK", "the next write")
        run("nft", "flush ruleset")
        wait_until(lambda: is_delivered(node), "the kernel to deliver the first write")
        assert [node.call("EXISTS", "k") for _ in range(20)] == [int(late == "flush")] * 20


def test_a_setting_whose_link_was_given_up_is_in_doubt(make_cluster):
    cluster = make_cluster(shards=1, replicas=0)
    gateway, node = cluster.add_gateway(hold_time=1), cluster.primary()
    with gateway.connect() as client:
        wait_until(lambda: client.call("CONFIG", "SET", "slowlog-max-len", 1) == "OK", "a link")
        node.pause()
        assert client.call("CONFIG", "SET", "slowlog-max-len", 2).code == "INDOUBT"


@pytest.mark.slow
@pytest.mark.parametrize("resets", [False, True])
@pytest.mark.parametrize("session", ["known", "new"])
def test_a_write_in_doubt_does_not_undo_that_of_the_connections_next_user(make_cluster, session, resets):
    cluster = make_cluster(shards=1, replicas=0)
    gateway, node = cluster.add_gateway(hold_time=1, doubt_time=1), cluster.primary()
    for user in "ann", "bob":
        assert node.call("ACL", "SETUSER", user, "on", f">{user}", "~*", "+@all") == "OK"
    with gateway.connect() as client:
        wait_until(lambda: client.call("AUTH", "ann", "ann") == "OK" and client.call("GET", "k") is None)
        if session == "known":
            wait_until(lambda: client.call("SET", "k", "first") == "OK")
        cut_links(gateway, node)
        assert client.call("SET", "k", "late").code == "INDOUBT"
        run("nft", "flush chain ip test output")
        if resets:
            assert client.call("RESET") == "RESET"
        wait_until(lambda: client.call("AUTH", "bob", "bob") == "OK", "the next user")
        wait_until(lambda: client.call("SET", "k", "next") == "OK", "the next write")
        run("nft", "flush ruleset")
        wait_until(lambda: is_delivered(node), "the kernel to deliver the first write")
        assert [node.call("GET", "k") for _ in range(20)] == ["next"] * 20
        wait_until(lambda: client.call("AUTH", "ann", "ann") == "OK", "the first user")
        assert wait_until(lambda: client.call("SET", "other", 1), "a write of hers", 20) == "OK"
