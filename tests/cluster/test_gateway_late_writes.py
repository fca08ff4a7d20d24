"""A write that was left in doubt does not undo its client's next one, though either may have no key."""

import re
import subprocess

import pytest
from harness import wait_until
from harness.network import add_rules, drop_packets, private_network


@pytest.fixture(autouse=True)
def network():
    with private_network():
        yield


def run(*words):
    return subprocess.run(words, capture_output=True, text=True, check=True).stdout


@pytest.mark.slow
@pytest.mark.parametrize("late", ["flush", "set"])
def test_a_write_in_doubt_and_a_flush_keep_their_order(make_cluster, late):
    cluster = make_cluster(shards=1, replicas=0)
    gateway, node = cluster.add_gateway(hold_time=1, doubt_time=1), cluster.primary()
    large = ("SET", "k", "x" * 1_100_000)  # It takes a link and a session of its own.
    first, second = (("FLUSHALL",), large) if late == "flush" else (large, ("FLUSHALL",))
    with gateway.connect() as client:
        wait_until(lambda: client.call(*large) == client.call("FLUSHALL") == "OK", "both kinds of link")
        sockets = run("ss", "-Htnp", "dport", f"= :{node.port}")
        ports = re.findall(rf":(\d+) +\S+ +users:.*pid={gateway.pid},", sockets)
        drop_packets(*(f"tcp sport {port}" for port in ports))
        add_rules("output", f"tcp dport {node.port} tcp flags syn drop")
        assert client.call(*first).code == "INDOUBT"
        run("nft", "flush chain ip test output")
        wait_until(lambda: client.call(*second) == "OK", "the next write")
        run("nft", "flush ruleset")

        def is_delivered():
            links = run("ss", "-Htn", "dport", f"= :{node.port}").splitlines()
            return all(link.split()[2] == "0" for link in links)

        wait_until(is_delivered, "the kernel to deliver the first write")
        assert [node.call("EXISTS", "k") for _ in range(20)] == [int(late == "flush")] * 20


def test_a_setting_whose_link_was_given_up_is_in_doubt(make_cluster):
    cluster = make_cluster(shards=1, replicas=0)
    gateway, node = cluster.add_gateway(hold_time=1), cluster.primary()
    with gateway.connect() as client:
        wait_until(lambda: client.call("CONFIG", "SET", "slowlog-max-len", 1) == "OK", "a link")
        node.pause()
        assert client.call("CONFIG", "SET", "slowlog-max-len", 2).code == "INDOUBT"
