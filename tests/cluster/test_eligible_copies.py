"""A shard whose primary is left alone, and whose dropped replicas still have every acknowledged write."""

import time

import pytest
from harness import wait_until
from harness.network import add_rules, in_group, private_network


def leave_alone(cluster, lose):
    """Returns shard 0's primary, its replicas and a key of theirs."""
    primary, *replicas = cluster.copies(0)
    key = cluster.key(0)
    assert primary.call("SET", key, "held") == "OK"
    for shard in (1, 2):  # No shard can then lend a copy.
        cluster.replicas(shard)[0].kill()
        wait_until(lambda shard=shard: len(cluster.shard(shard)["in_sync"]) == 2, "a shard to be short")
    for node in replicas:
        lose(node)
    wait_until(lambda: len(cluster.shard(0)["in_sync"]) == 1, "the primary to be alone")
    wait_until(lambda: primary.call("GET", key) == "held", "a read from the lone primary")
    return primary, replicas, key


def assert_served(cluster, replicas, key):
    wait_until(lambda: any(node.call("GET", key) == "held" for node in replicas), "a read")
    wait_until(lambda: cluster.call("SET", key, "new") == "OK", "a write")


def test_a_lone_primary_answers_a_slow_read(cluster):
    primary, _, key = leave_alone(cluster, lambda node: node.kill())
    slow = "local began = os.clock() while os.clock() < began + 0.6 do end return redis.call('GET', KEYS[1])"
    wait_until(lambda: primary.call("EVAL_RO", slow, 1, key) == "held", "a slow read", timeout=30)


def test_a_lone_primary_shows_no_expiry_that_its_heir_would_lack(cluster):
    brief = cluster.key(0, "brief")
    assert cluster.call("SET", brief, 1, "EX", 5) == "OK"
    primary, _, key = leave_alone(cluster, lambda node: node.kill())
    if primary.call("GET", brief) is None:
        return  # On a very slow machine, it expired while a replica was still in sync.
    while (reply := primary.call("GET", brief)) == "1":
        time.sleep(0.05)
    assert reply is not None and reply.code == "TRYAGAIN"
    assert primary.call("GET", brief).code == "TRYAGAIN"
    wait_until(lambda: primary.call("GET", key) == "held", "a read of another key")


def test_replicas_that_stalled_together_succeed_their_primary(cluster):
    primary, replicas, key = leave_alone(cluster, lambda node: node.pause())
    primary.kill()
    for node in replicas:
        node.resume()
    assert_served(cluster, replicas, key)


def test_two_copies_that_died_together_succeed_their_lone_heir(cluster):
    *mates, heir = cluster.copies(0)
    key = cluster.key(0)
    assert cluster.call("SET", key, "held") == "OK"
    for shard in (1, 2):  # No shard can then lend a copy.
        cluster.replicas(shard)[0].kill()
        wait_until(lambda shard=shard: len(cluster.shard(shard)["in_sync"]) == 2, "a shard to be short")
    wait_until(lambda: not any(each["seat"] and each["failed"] for each in cluster.status()["nodes"]))
    cluster.kill(mates[::-1])
    wait_until(lambda: heir.call("GET", key) == "held", "the last copy to take over")
    heir.kill()
    cluster.start(mates)
    assert_served(cluster, mates, key)


@pytest.mark.parametrize("companions", [0, 1])
def test_a_lone_primary_that_is_cut_off_sends_its_clients_elsewhere(make_cluster, companions):
    with private_network():
        cluster = make_cluster(start=False)
        for node in cluster.nodes:
            node.wrapper = in_group(node.port)
        cluster.start()
        cluster.create(3, 2)
        primary, replicas, key = leave_alone(cluster, lambda node: node.pause())
        wait_until(lambda: primary.call("CLUSTER", "NODES").count(",fail") == 4, "the replicas to fail")
        near = [primary, *cluster.replicas(1)[:companions]]
        far = [node for node in cluster.nodes if node not in near]
        for senders, targets in ((near, far), (far, near)):
            groups = ",".join(str(node.port) for node in senders)
            ports = ",".join(str(node.port + 10000) for node in targets)
            add_rules("output", f"meta skgid {{{groups}}} th dport {{{ports}}} drop")
        for node in replicas:
            node.resume()
        assert_served(cluster, replicas, key)
        wait_until(lambda: primary.call("GET", key).code == "MOVED", "a redirect")
        assert primary.call("CLUSTER", "MYID") not in str(primary.call("CLUSTER", "SLOTS"))
        at = {str(node.port): node for node in far}
        elsewhere = at[primary.call("GET", key).rpartition(":")[2]]
        wait_until(lambda: elsewhere.call("GET", key).endswith(("new", *(str(n.port) for n in replicas))))
