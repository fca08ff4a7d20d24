"""A replica answers a READONLY client's reads, and never from stale data."""

import threading

import pytest
from harness import Error, key_slot, wait_until


def reader(node):
    connection = node.connect()
    assert connection.call("READONLY") == "OK"
    return connection


@pytest.mark.parametrize("settings", [{"hold_time": "60s"}, pytest.param({}, marks=pytest.mark.slow)])
def test_a_replica_answers_reads_and_redirects_the_rest(make_cluster, settings):
    # A read is redirected once it has waited for hold-time, as it may behind 40 MB under a sanitizer.
    cluster = make_cluster(shards=2, **settings)
    key, elsewhere = cluster.key(0), cluster.key(1)
    with cluster.primary(0).connect() as primary, reader(cluster.replicas(0)[0]) as replica:
        for value in range(200):
            primary.call("SET", key, value)
            assert replica.call("GET", key) == str(value)
        for count in (2, 1) * 20:
            primary.call(*(("SET", key + "2", 1) if count == 2 else ("DEL", key + "2")))
            assert (
                replica.call("DBSIZE") == replica.call("CLUSTER", "COUNTKEYSINSLOT", key_slot(key)) == count
            )
        assert replica.call("EVAL_RO", "return redis.call('GET', KEYS[1])", 1, key) == "199"
        assert replica.call("SCAN", 0, "COUNT", 100000) == ["0", [key]]
        assert replica.call("GET", elsewhere).code == "MOVED"

        replies = replica.pipeline([("GET", key), ("PING",), ("STRLEN", key), ("INCR", key), ("GET", key)])
        assert replies[:3] == ["199", "PONG", 3]
        assert [reply.code for reply in replies[3:]] == ["MOVED", "MOVED"]
        assert replica.pipeline([("GET", key)] * 20000) == ["199"] * 20000

        primary.call("SET", key, "x" * (20 << 20))
        assert [len(value) for value in replica.pipeline([("GET", key)] * 3)] == [20 << 20] * 3
        primary.call("PEXPIRE", key, 20)
        wait_until(lambda: replica.call("EXISTS", key) == 0, "the key to expire")
        assert replica.call("XREAD", "BLOCK", 0, "STREAMS", key, "$").code == "MOVED"
        assert replica.call("READWRITE") == "OK"
        assert replica.call("GET", key).code == "MOVED"


def test_the_users_rules_hold_inside_a_forwarded_script(make_cluster):
    cluster = make_cluster(shards=1)
    for node in cluster.nodes:
        node.call("ACL", "SETUSER", "app", "on", ">pw", "~{a}:open", "+@all")
    cluster.call("MSET", "{a}:open", 1, "{a}:secret", 2)
    with reader(cluster.replicas()[0]) as replica:
        replica.call("AUTH", "app", "pw")
        assert replica.call("GET", "{a}:open") == "1"
        assert replica.call("GET", "{a}:secret").code == "NOPERM"
        sneaky = replica.call("EVAL_RO", "return redis.call('GET', '{a}:secret')", 1, "{a}:open")
        assert isinstance(sneaky, Error)
        assert "permissions" in sneaky


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_reads_at_replicas_are_never_stale_and_outlast_the_primary(make_cluster, fault):
    cluster = make_cluster(shards=1, hold_time="30s")
    acknowledged, wrong, reads, done = [cluster.call("INCR", "n")], [], {}, threading.Event()

    def read_at(node):
        with reader(node) as replica:
            while not done.is_set():
                least = acknowledged[-1]
                seen = replica.call("GET", "n")
                if isinstance(seen, Error) or int(seen) < least:
                    wrong.append((seen, least))
                reads[node] = reads.get(node, 0) + 1

    def write_while_both_read():
        before = dict(reads)
        while not wrong and any(reads.get(node, 0) < before.get(node, 0) + 200 for node in replicas):
            acknowledged.append(cluster.call("INCR", "n"))
            assert all(thread.is_alive() for thread in threads)

    old, replicas = cluster.primary(), cluster.replicas()
    threads = [threading.Thread(target=read_at, args=(node,)) for node in replicas]
    for thread in threads:
        thread.start()
    try:
        write_while_both_read()
        getattr(old, fault)()
        cluster.wait_for_heir(0, old)
        write_while_both_read()
    finally:
        done.set()
        for thread in threads:
            thread.join()
    assert wrong == []


def test_a_replica_that_was_dropped_unawares_gives_no_old_value(make_cluster):
    cluster = make_cluster(shards=1)
    cluster.call("SET", "k", "old")
    sleeper = cluster.replicas()[0]
    with reader(sleeper) as replica:
        assert replica.call("GET", "k") == "old"
        sleeper.pause()
        cluster.call("SET", "k", "new")
        replica.send(("GET", "k"))
        sleeper.resume()
        answer = replica.read()
        assert answer == "new" or answer.code == "MOVED"
