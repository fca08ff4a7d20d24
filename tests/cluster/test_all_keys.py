"""A client that asks each primary for all its keys learns when its map is out of date."""

import pytest
from harness import Error, key_slot, wait_until


def answer(client, *command):
    """Asks until it gets no error, as a client that fetches the map after each would."""
    return wait_until(lambda: not isinstance(reply := client.call(*command), Error) and [reply])[0]


def test_a_node_that_slots_have_left_sends_each_older_client_back_for_the_map(make_cluster):
    cluster = make_cluster(shards=1, spares=3, scan_moved_slots="no")
    source, replica, _ = cluster.copies()
    keys = [f"trip:{n}" for n in range(50)]
    for key in keys:
        assert cluster.call("SET", key, 1) == "OK"
    with (
        source.connect() as scanner,
        source.connect() as lister,
        source.connect() as flusher,
        replica.connect() as reader,
    ):
        assert reader.call("READONLY") == "OK"
        cluster.run("reshard", cluster.address, "--shards", 2, "--yes")
        kept = {key for key in keys if cluster.shard_of(key) == 0}
        assert 0 < len(kept) < len(keys)
        one = min(kept)
        assert scanner.call("SCAN", 0, "MATCH", one) == ["0", [one]]
        assert scanner.call("SCAN", 0).code == "CLUSTERDOWN"
        assert set(answer(scanner, "SCAN", 0)[1]) == kept
        # The others are told too, however late they ask.
        assert lister.call("KEYS", "*").code == "CLUSTERDOWN"
        assert set(answer(lister, "KEYS", "*")) == kept
        assert reader.call("SCAN", 0).code == "CLUSTERDOWN"
        assert set(answer(reader, "SCAN", 0)[1]) == kept
        assert flusher.call("FLUSHALL").code == "CLUSTERDOWN"
        assert set(answer(lister, "KEYS", "*")) == kept


def test_a_command_for_every_shard_is_refused_until_the_connection_has_seen_the_new_shard(make_cluster):
    cluster = make_cluster(shards=1, replicas=1, spares=2)
    source, replica = cluster.copies()
    library = "#!lua name=fares\nredis.register_function('fare', function() return 1 end)"
    assert source.call("FUNCTION", "LOAD", library) == "fares"
    changes = [
        ("FLUSHALL",),
        ("FLUSHDB",),
        ("SCRIPT", "FLUSH"),
        ("FUNCTION", "LOAD", "REPLACE", library.replace("1", "2")),
        ("FUNCTION", "DELETE", "fares"),
        ("FUNCTION", "FLUSH"),
        ("FUNCTION", "RESTORE", "dump"),
    ]

    def is_sent_back(reply):
        return isinstance(reply, Error) and "map may lack a shard" in str(reply)

    with source.connect() as client, source.connect() as queuer, replica.connect() as reader:
        assert client.call("PING") == "PONG"
        assert reader.call("READONLY") == "OK"
        assert queuer.pipeline([("MULTI",), ("FUNCTION", "FLUSH")]) == ["OK", "QUEUED"]
        cluster.run("reshard", cluster.address, "--shards", 2, "--yes")
        wait_until(lambda: len(replica.call("CLUSTER", "SLOTS")) == 2, "the replica's map")
        key = cluster.key(0)
        assert client.call("SET", key, 1) == "OK"
        assert client.call("DBSIZE").code == reader.call("DBSIZE").code == "CLUSTERDOWN"
        assert is_sent_back(client.call("DBSIZE"))
        assert is_sent_back(reader.call("SCRIPT", "FLUSH"))
        assert is_sent_back(queuer.call("EXEC")[0])
        assert is_sent_back(client.call("EVAL", "return redis.call('FLUSHALL')", 0))
        for change in changes:
            assert is_sent_back(client.call(*change)), change
            assert client.pipeline([("MULTI",), change, ("EXEC",)])[2].code == "EXECABORT", change
        assert client.call("FCALL", "fare", 1, key) == 1
        assert client.pipeline([("MULTI",), ("DBSIZE",), ("EXEC",)])[2] == [1]
        with source.connect() as newer:
            assert newer.call("DBSIZE") == 1
        assert len(client.call("CLUSTER", "SLOTS")) == 2
        assert client.pipeline([("DBSIZE",), ("FUNCTION", "FLUSH")]) == [1, "OK"]
        assert answer(client, "FLUSHALL") == "OK"


def test_a_flush_on_a_new_connection_empties_only_its_own_shard(make_cluster):
    """The manual states this limit of the protocol, and the gateway as the way round."""
    cluster = make_cluster(shards=1, replicas=0, spares=1)
    cluster.run("reshard", cluster.address, "--shards", 2, "--yes")
    keys = [cluster.key(shard) for shard in range(2)]
    assert [cluster.call("SET", key, 1) for key in keys] == ["OK"] * 2
    wait_until(lambda: cluster.primary(0).call("FLUSHALL") == "OK", "the flush")
    assert [cluster.call("EXISTS", key) for key in keys] == [0, 1]
    assert cluster.add_gateway().call("FLUSHALL") == "OK" and cluster.call("EXISTS", keys[1]) == 0


def test_a_map_that_lists_every_shard_is_good_enough_for_counts_and_functions(make_cluster):
    cluster = make_cluster(shards=2, replicas=0)
    with cluster.primary(0).connect() as client:
        assert client.call("PING") == "PONG"
        cluster.run("reshard", cluster.address, "--shards", 1, "--yes")
        assert client.pipeline([("DBSIZE",), ("FUNCTION", "FLUSH")]) == [0, "OK"]


def test_a_client_that_takes_a_replica_or_a_spare_for_a_primary_is_answered_or_sent_back(make_cluster):
    cluster = make_cluster(shards=1, spares=1)
    assert cluster.call("SET", "k", 1) == "OK"
    commands = [("SCAN", 0), ("KEYS", "*"), ("RANDOMKEY",)]
    with cluster.replicas()[0].connect() as client:
        assert client.pipeline(commands) == [["0", ["k"]], ["k"], "k"]
        assert client.call("GET", "k").code == "MOVED"
    (spare,) = set(cluster.nodes) - set(cluster.copies())
    assert [spare.call(*command).code for command in commands] == ["CLUSTERDOWN"] * 3


@pytest.mark.parametrize("scan_moved_slots", ["yes", "no"])
def test_a_shard_lists_all_that_a_map_gives_it_while_ranges_arrive(make_cluster, scan_moved_slots):
    cluster = make_cluster(shards=2, scan_moved_slots=scan_moved_slots)
    target, source = cluster.primary(0), cluster.primary(1)
    slots = {f"trip:{n}": key_slot(f"trip:{n}") for n in range(200)}
    for key in slots:
        assert cluster.call("SET", key, 1) == "OK"
    with source.connect() as mapper, target.connect() as lister:

        def listed_all():
            ranges = [row[:2] for row in mapper.call("CLUSTER", "SLOTS") if row[2][1] == target.port]
            if isinstance(keys := lister.call("KEYS", "*"), Error):
                return False
            assert {key for key, slot in slots.items() for a, b in ranges if a <= slot <= b} <= set(keys)
            return len(keys) == len(slots)

        target.admin("RESHARD", shards=1, confirm=True)
        wait_until(lambda: any(listed_all() for _ in range(1000)), "the last range")
