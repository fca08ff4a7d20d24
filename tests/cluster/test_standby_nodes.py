"""What a standby's nodes do about recoveries, watched keys, blocked readers and a lack of memory."""

import contextlib
import time

import pytest
from harness import wait_until
from pairs import FOREVER, attach, await_problem, confirm, stale


def recover_shard_0_empty(cluster):
    (lost,), survivor = cluster.copies(0), cluster.primary(1)
    lost.restart(empty=True)

    def is_recovered():
        cluster.run("recover", survivor.address, "--yes", "--shard", 0, *cluster.gone(), check=False)
        return lost.admin("STATUS").get("recoveries")

    wait_until(is_recovered, "the recovery")
    wait_until(lambda: lost.info("replication").get("standby_role"), "the shard's role")
    wait_until(
        lambda: all(node.admin("STATUS")["recoveries"] for node in cluster.nodes), "every node to know"
    )


@pytest.mark.parametrize("choice", ["follow", "promote"])
def test_a_recovery_of_the_source_takes_no_confirmed_write_from_the_standby(make_cluster, folder, choice):
    source, standby = make_cluster(shards=3, replicas=0), make_cluster(shards=1, replicas=0)
    hold, later, elsewhere = source.key(0), source.key(0, "later"), source.key(1)
    attach(standby, source)
    confirm(source, "SET", hold, "1")
    recover_shard_0_empty(source)
    assert source.call("GET", hold) is None and source.call("SET", later, "1")
    await_problem(standby, "has halted")
    standby.primary().restart()
    confirm(source, "SET", elsewhere, "1")
    assert [stale(standby.primary(), "GET", key) for key in (hold, later)] == ["1", None]
    assert "--yes" in attach(standby, source, check=False).stderr
    assert "recovered" in standby.run("promote", standby.address, check=False).stderr

    if choice == "follow":
        attach(standby, source, "--yes", "--set-aside", folder / "aside")
        assert [stale(standby.primary(), "GET", key) for key in (hold, later)] == [None, "1"]
        source.run("restore", source.address, folder / "aside", "--match", hold, "--replace", "--yes")
        assert source.call("GET", hold) == "1"
    else:
        standby.run("promote", standby.address, "--source-gone", "--yes")
        assert standby.call("GET", hold) == "1"
        events = standby.primary().admin
        wait_until(lambda: any("without its source" in each["text"] for each in events("EVENTS")), "a record")
        attach(source, standby, "--set-aside", folder / "aside")
        assert stale(source.primary(0), "GET", hold) == "1"


@pytest.mark.parametrize("source_lives", [True, False])
def test_a_standbys_shard_that_is_recovered_empty_stays_a_standbys(make_cluster, source_lives):
    source, standby = make_cluster(shards=1, replicas=0), make_cluster(shards=3, replicas=0)
    key = standby.key(0)
    assert source.call("SET", key, "1")
    attach(standby, source)
    if not source_lives:
        source.kill()
    recover_shard_0_empty(standby)
    assert standby.primary(0).call("SET", key, "9").code == "STANDBY"
    if source_lives:
        confirm(source, "INCR", key)
        assert stale(standby.primary(0), "GET", key) == "2"
    else:
        assert "emptied slots" in standby.run("promote", standby.address, "--source-gone", "--yes").stdout
        assert standby.call("INCR", key) == 1


def test_the_sources_changes_fail_watches_and_wake_readers(make_cluster):
    source, standby = make_cluster(shards=1, replicas=0), make_cluster(shards=1, replicas=0)
    attach(standby, source)
    read = [("MULTI",), ("GET", "{a}"), ("EXEC",)]
    for server in (standby.primary(), standby.add_gateway()):
        confirm(source, "SET", "{a}", "1")
        with server.connect(timeout=90) as connection:
            assert connection.call("STALEREADS")
            for write, reply in [
                (("SET", "{a}b", "1"), ["1"]),
                (("INCR", "{a}"), None),
                (("FLUSHALL", "SYNC"), None),
            ]:
                assert connection.call("WATCH", "{a}") == "OK"
                confirm(source, *write)
                assert connection.pipeline(read)[-1] == reply
            connection.send(("XREAD", "BLOCK", 0, "STREAMS", "trips", "$"))
            wait_until(lambda: int(standby.primary().info()["blocked_clients"]) == 1, "the reader to wait")
            assert source.call("XADD", "trips", "1-1", "fare", "7")
            assert connection.read() == [["trips", [["1-1", ["fare", "7"]]]]]


def test_a_full_standby_pauses_until_it_has_room(make_cluster):
    source, standby = make_cluster(shards=1, replicas=0), make_cluster(shards=1, replicas=0, maxmemory="8mb")
    attach(standby, source)
    assert source.call("SET", "large", "x" * 10_000_000)
    await_problem(standby, "has paused following")
    with source.primary().connect(timeout=90) as connection:
        assert connection.pipeline([("SET", "a", "1"), ("WAITSTANDBY", 200)]) == ["OK", 0]
        assert standby.primary().call("CONFIG", "SET", "maxmemory", "64mb") == "OK"
        assert connection.call("WAITSTANDBY", FOREVER) == 1


def test_roles_and_each_shards_functions_outlast_a_restore(make_cluster, folder):
    source, standby = make_cluster(shards=2, replicas=0), make_cluster(shards=1, replicas=0)

    def load(shard, name):
        code = f"#!lua name={name}\nredis.register_function('{name}', function() return 7 end)"
        assert source.primary(shard).call("FUNCTION", "LOAD", code) == name

    for shard, name in [(0, "east"), (1, "west"), (0, "both"), (1, "both"), (0, "gone"), (1, "gone")]:
        load(shard, name)
    attach(standby, source)
    source.run("backup", source.address, folder / "backup")
    load(0, "later")
    source.run("restore", source.address, folder / "backup", "--replace", "--yes")
    assert [node.info().get("standby_role") for node in source.nodes] == ["source"] * 2
    for shard, name in [(0, "both"), (0, "gone"), (1, "gone")]:
        assert source.primary(shard).call("FUNCTION", "DELETE", name) == "OK"
    standby.run("promote", standby.address)
    found = [standby.call("FCALL", name, 1, "a") == 7 for name in ("east", "west", "both", "gone", "later")]
    assert found == [True, True, True, False, False]


def test_stale_reads_skip_due_fields_without_deleting_them(make_cluster):
    source, standby = make_cluster(shards=1, replicas=0), make_cluster(shards=1, replicas=0)
    attach(standby, source)
    names = range(20_000)
    assert source.call("HSET", "seen", "lasting", 1, *(word for name in names for word in (name, 1)))
    assert source.call("HSET", "gone", "a", 1) and source.call("HPEXPIRE", "gone", 4000, "FIELDS", 1, "a")
    confirm(source, "HPEXPIRE", "seen", 4000, "FIELDS", len(names), *names)
    source.kill()
    node = standby.primary()
    wait_until(lambda: stale(node, "HLEN", "seen") == 1, "the deadline")
    assert (
        stale(node, "HGETALL", "seen")
        == stale(node, "HSCAN", "seen", 0, "COUNT", 10**6)[1]
        == ["lasting", "1"]
    )
    assert stale(node, "HTTL", "seen", "FIELDS", 2, 7, "lasting") == [-2, -1]
    assert stale(node, "HRANDFIELD", "seen", 5) == ["lasting"] and len(stale(node, "DUMP", "seen")) < 100
    assert stale(node, "EXISTS", "gone") == 0
    with node.connect(timeout=10) as reader:
        assert reader.call("STALEREADS")
        started = time.monotonic()
        assert reader.pipeline([("HMGET", "seen", 7, "lasting")] * 5000) == [[None, "1"]] * 5000
        assert time.monotonic() < started + 10


def test_no_stale_read_passes_over_all_due_fields_each_time(make_cluster):
    source, standby = make_cluster(shards=1, replicas=0), make_cluster(shards=1, replicas=0)
    attach(standby, source)
    fields = [word for name in range(50_000) for word in (name, 1)]
    assert source.call("HSET", "{a}some", "lasting", 1)
    with source.primary().connect(timeout=90) as writer:
        writes = [("HSETEX", key, "PX", 5000, "FIELDS", 50_000, *fields) for key in ("{a}some", "{a}all")]
        assert writer.pipeline([("MULTI",), *writes, ("EXEC",), ("WAITSTANDBY", FOREVER)])[-2:] == [[1, 1], 1]
    source.kill()
    wait_until(lambda: stale(standby.primary(), "HLEN", "{a}some") == 1, "the deadline")
    reads = {
        ("MULTI",): "OK",
        ("HGET", "{a}some", "lasting"): "QUEUED",
        ("EXEC",): ["1"],
        ("HGET", "{a}all", 7): None,
        ("HRANDFIELD", "{a}some"): "lasting",
        ("HRANDFIELD", "{a}some", -2): ["lasting"] * 2,
        ("HKEYS", "{a}some"): ["lasting"],
        ("DUMP", "{a}some"): stale(standby.primary(), "DUMP", "{a}some"),
    }
    with standby.primary().connect(timeout=10) as reader:
        assert reader.call("STALEREADS")
        started = time.monotonic()
        assert reader.pipeline(list(reads) * 2000) == list(reads.values()) * 2000
        assert time.monotonic() < started + 10


@pytest.mark.slow
def test_no_stale_read_counts_the_due_fields_beside_later_ones(make_cluster):
    source, standby = make_cluster(shards=1, replicas=0), make_cluster(shards=1, replicas=0)
    attach(standby, source)
    count = 100_000
    writes = [
        (
            "HSETEX",
            "seen",
            "EX",
            life,
            "FIELDS",
            count,
            *(word for n in range(count) for word in (f"{life}-{n}", 1)),
        )
        for life in (3600, 5)
    ]
    with source.primary().connect(timeout=90) as writer:
        assert writer.pipeline([*writes, ("WAITSTANDBY", FOREVER)]) == [1, 1, 1]
    source.kill()
    wait_until(lambda: stale(standby.primary(), "HLEN", "seen") == count, "the deadline")
    with standby.primary().connect(timeout=10) as reader:
        assert reader.call("STALEREADS")
        started = time.monotonic()
        replies = reader.pipeline([("HLEN", "seen"), ("HRANDFIELD", "seen")] * 10_000)
        assert time.monotonic() < started + 10
    assert set(replies[::2]) == {count} and all(name.startswith("3600-") for name in replies[1::2])


def test_stalereads_counts_behind_a_refused_read_of_its_pipeline(make_cluster):
    source, standby = make_cluster(shards=1, replicas=0), make_cluster(shards=1, replicas=0)
    attach(standby, source)
    confirm(source, "SET", "a", "1")
    for first in [("KEYS", "*"), ("GET", "a")]:
        with standby.primary().connect() as client:
            refused, *rest = client.pipeline([first, ("STALEREADS",), ("GET", "a")])
        assert refused.code == "STANDBY" and rest == ["OK", "1"]


def test_no_listing_shows_a_hash_whose_fields_are_all_due(make_cluster):
    source, standby = make_cluster(shards=1, replicas=0), make_cluster(shards=1, replicas=0)
    attach(standby, source)
    node = standby.primary()
    confirm(source, "HSET", "some", "lasting", 1)
    with source.primary().connect(timeout=90) as writer:
        writes = [("HSETEX", key, "PX", 5000, "FIELDS", 1, "due", 1) for key in ("some", "all")]
        assert writer.pipeline([*writes, ("WAITSTANDBY", FOREVER)]) == [1, 1, 1]
    source.kill()
    wait_until(lambda: stale(node, "EXISTS", "all") == 0, "the deadline")
    assert stale(node, "KEYS", "*") == stale(node, "SCAN", 0, "COUNT", 100_000)[1] == ["some"]
    assert {stale(node, "RANDOMKEY") for _ in range(30)} == {"some"}
    assert stale(node, "DBSIZE") == 2 and int(node.info()["evicted_keys"]) == 0


@pytest.mark.parametrize("through_gateway", [False, True])
def test_an_expiry_fails_only_the_watches_from_before_it(make_cluster, through_gateway):
    source, standby = make_cluster(shards=1, replicas=0), make_cluster(shards=1, replicas=0)
    attach(standby, source)
    server = standby.add_gateway() if through_gateway else standby.primary()
    confirm(source, "SET", "copied", 1)
    with source.primary().connect(timeout=90) as writer:
        writes = [("SET", "text", 1, "EX", 10), ("HSETEX", "hash", "EX", 10, "FIELDS", 1, "due", 1)]
        assert writer.pipeline([*writes, ("SET", "last", 1, "EX", 10), ("WAITSTANDBY", FOREVER)])[-1] == 1
    source.kill()
    with contextlib.ExitStack() as stack:

        def watch(key, times=1):
            client = stack.enter_context(server.connect())
            assert client.pipeline([("STALEREADS",), ("WATCH", *[key] * times)]) == ["OK", "OK"]
            return client

        def run(client, key):
            return client.pipeline([("MULTI",), ("EXISTS", key), ("EXEC",)])[-1]

        early = {key: (watch(key), watch(key, 2)) for key in ("text", "hash")}
        assert stale(standby.primary(), "EXISTS", "text") == 1
        wait_until(lambda: stale(standby.primary(), "EXISTS", "last") == 0, "the deadline")
        for key, (first, second) in early.items():
            assert run(first, key) is None
            late = [watch(key), watch(key, 2)]
            assert stale(standby.primary(), "EXISTS", key) == 0
            assert run(second, key) is None
            assert [run(client, key) for client in late] == [[0], [0]]
