"""Whatever refuses clients or endangers a promise shows in status, its exit code, metrics and the log."""

import contextlib
import re

import pytest
from harness import wait_until
from test_monitoring import scrape


def expect(cluster, node, kind, words, status):
    """Any other node tells of the problem."""
    other = next(each for each in cluster.awake() if each is not node)

    def told():
        done = cluster.run("status", other.address, check=False)
        return words in done.stdout.partition("What is wrong")[2] and done

    assert wait_until(told, words).returncode == status
    assert cluster.run("status", other.address, "--strict", check=False).returncode == 3
    wait_until(lambda: re.search(f"warning.*{words}", node.log()), "a warning")
    wait_until(lambda: scrape(node.port).get(("quorate_problem", kind)), "the metric")


def test_a_shard_that_is_out_of_memory(make_cluster):
    cluster = make_cluster(shards=1, maxmemory="2mb")
    assert cluster.run("status", cluster.address, "--strict").returncode == 0
    wait_until(lambda: not cluster.call("APPEND", "big", "x" * 500_000), "OOM")
    expect(cluster, cluster.primary(), "memory", "refuses writes with OOM", 3)
    cluster.run("wait", cluster.address)  # A restart with more memory must not be held back.

    cluster.call("DEL", "big")
    wait_until(lambda: "Nothing is wrong" in cluster.run("status", cluster.address, check=False).stdout)


def test_a_node_that_refuses_connections(make_cluster):
    cluster = make_cluster(shards=1, maxclients=20)
    node = cluster.replicas()[0]
    with contextlib.ExitStack() as held, contextlib.suppress(ConnectionError):
        while held.enter_context(node.connect()).call("GET", "key").code == "MOVED":
            pass
    expect(cluster, node, "clients", "limit of connections", 3)


@pytest.mark.parametrize("setting", [{"ack_after": "memory"}, {"node_timeout": "5s"}, {"maxmemory": "50mb"}])
def test_nodes_that_differ(make_cluster, setting):
    cluster = make_cluster(shards=1, maxmemory="100mb")
    spare = cluster.add_node(**setting)
    expect(cluster, spare, "settings", "nodes differ in " + next(iter(setting)).replace("_", "-"), 0)


@pytest.mark.parametrize(("limit", "words"), [("0", "has no maxmemory"), ("60%", "above its share")])
def test_a_node_that_may_outgrow_its_machine(make_cluster, limit, words):
    cluster = make_cluster(shards=1)
    cluster.run("set", cluster.address, "maxmemory", limit)
    expect(cluster, cluster.primary(), "memory-limit", words, 0)
    cluster.run("set", cluster.address, "maxmemory", "auto")
    wait_until(lambda: "Nothing is wrong" in cluster.run("status", cluster.address, check=False).stdout)


def test_a_shard_that_takes_no_writes(make_cluster):
    cluster = make_cluster(shards=1)
    primary, first, second = cluster.copies()
    first.kill()
    wait_until(lambda: cluster.status()["state"] == "degraded")
    assert cluster.run("status", primary.address).returncode == 0
    second.kill()
    wait_until(lambda: cluster.run("status", primary.address, check=False).returncode == 3)
    wait_until(lambda: re.search("warning.*FAIL", primary.log() + second.log()), "a warning")


def test_a_cluster_that_is_fenced(make_cluster):
    cluster = make_cluster(shards=1)
    cluster.run("set", cluster.address, "read-only", "yes")
    expect(cluster, cluster.primary(), "fence", "since read-only is set", 3)
    cluster.run("wait", cluster.address)  # A fenced cluster can still be restarted node by node.

    cluster.run("unfence", cluster.address)
    wait_until(lambda: "Nothing is wrong" in cluster.run("status", cluster.address, check=False).stdout)


def test_unfence_fails_where_the_nodes_own_setting_refuses_writes(make_cluster):
    cluster = make_cluster(shards=1)
    cluster.stop()
    for node in cluster.nodes:
        node.settings["read_only"] = "yes"
    cluster.start()
    cluster.wait_healthy()
    done = cluster.run("unfence", cluster.address, check=False)
    assert done.returncode == 1 and "3 of 3 nodes still refuse writes" in done.stderr
