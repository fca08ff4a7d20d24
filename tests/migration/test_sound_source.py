"""A migration repeats at the target only what it knows the source to have done, and keeps what the source has lost."""

import os
import random

import pytest
from datasets import assert_same
from harness import QUORATE, quorate, wait_until
from harness.process import Process
from migrations import dumps, peek, ready

LOST = "may have lost their data"


@pytest.mark.parametrize("snapshot", [False, True], ids=["empty", "from-an-old-snapshot"])
def test_the_copy_outlasts_a_source_that_restarts_without_its_keys(
    make_peers, make_cluster, follow, snapshot
):
    (peer,), (node,) = make_peers(), make_cluster(shards=1, replicas=0).nodes
    assert peer.call("SET", "early", 1) == "OK"
    migration = ready(follow, [peer], [node])
    assert not snapshot or peer.call("SAVE") == "OK"
    assert peer.call("SET", "late", 1) == "OK"
    wait_until(lambda: peek(node, "EXISTS", "late") == 1, "the late key")
    peer.kill()
    peer.start()
    wait_until(lambda: not migration.running or peek(node, "EXISTS", "late") == 0, "an outcome")
    quorate("accept", node.address)
    assert node.call("DBSIZE") == 2
    assert migration.wait_down() == 1 and LOST in migration.log()


def test_an_old_snapshot_at_another_address_is_no_failover(make_peers, make_cluster, follow):
    (peer, other), (node,) = make_peers(replicas=1), make_cluster(shards=1, replicas=0).nodes
    migration = ready(follow, [peer], [node])
    assert peer.call("SAVE") == peer.call("SET", "late", 1) == "OK"
    wait_until(lambda: peek(node, "EXISTS", "late") == 1, "the late key")
    for server in peer, other:
        server.kill()
    peer.port = other.port
    peer.start()
    wait_until(lambda: not migration.running or peek(node, "EXISTS", "late") == 0, "an outcome")
    assert peek(node, "EXISTS", "late") == 1
    assert migration.wait_down() == 1 and LOST in migration.log()


def test_a_restarted_replica_with_an_unfinished_copy_is_no_failover(make_peers, make_cluster, follow):
    (peer, heir), (node,) = (
        make_peers(replicas=1, repl_backlog_size="16kb"),
        make_cluster(shards=1, replicas=0).nodes,
    )
    migration = ready(follow, [peer], [node])
    assert heir.call("SAVE") == "OK"
    heir.kill()
    for number in range(300):
        assert peer.call("SET", number, os.urandom(5000)) == "OK"
    wait_until(lambda: peek(node, "DBSIZE") == 300, "the late keys")
    migration.wait_ready()
    migration.pause()
    assert peer.call("CONFIG", "SET", "rdb-key-save-delay", 300_000) == "OK"
    heir.settings["replicaof"] = f"{peer.host} {peer.port}"
    heir.start()
    wait_until(lambda: heir.info("stats")["total_net_repl_input_bytes"] != "0", "the start of the copy")
    peer.kill()
    assert heir.call("REPLICAOF", "NO", "ONE") == "OK"
    migration.resume()
    wait_until(lambda: not migration.running or peek(node, "DBSIZE") < 300, "an outcome")
    assert peek(node, "DBSIZE") == 300
    assert migration.wait_down() == 1 and LOST in migration.log()


def test_a_plain_copy_stops_when_its_source_restarts_empty(make_peers, make_cluster, folder):
    (peer,), (node,) = make_peers(), make_cluster(shards=1, replicas=0).nodes
    with peer.connect() as connection:
        connection.pipeline(("SET", number, os.urandom(10_000)) for number in range(3000))
    migration = Process(folder / "migrate.log")
    migration.spawn([QUORATE, "migrate", "--from", peer.address, "--to", node.address, "--max-rate", "1"])
    try:
        copied = wait_until(lambda: node.call("DBSIZE"), "the first keys")
        peer.kill()
        peer.start()
        assert migration.wait_down() == 1 and LOST in migration.log()
        assert node.call("DBSIZE") >= copied
    finally:
        migration.kill()


def test_the_copy_outlasts_a_recovery_that_empties_a_shard_of_the_source(make_peers, make_cluster, follow):
    cluster, (peer,) = make_cluster(shards=3, replicas=0), make_peers()
    key, asked = cluster.key(2), cluster.primary(0)
    assert cluster.call("SET", key, "kept") == "OK"
    migration = ready(follow, [asked], [peer])
    cluster.primary(2).restart(empty=True)
    wait_until(lambda: any(shard["choice"] for shard in (asked.admin("RECOVER") or {}).get("shards", [])))
    cluster.run("recover", asked.address, "--yes", *cluster.gone())
    wait_until(lambda: not migration.running or peer.call("EXISTS", key) == 0, "an outcome")
    assert peer.call("GET", key) == "kept"
    assert migration.wait_down() == 1 and LOST in migration.log()


def carry(peer, node, *command):
    """Runs a command on a list, and waits until the target's list is as long."""
    length = peer.call(*command)
    wait_until(lambda: peek(node, "LLEN", command[1]) == length, command)


def test_a_write_to_an_unnamed_database_is_not_replayed(make_peers, make_cluster, follow):
    """A source that has a replica goes on with its stream, and does not say which database that has selected."""
    (peer, _), (node,) = make_peers(replicas=1), make_cluster(shards=1, replicas=0).nodes
    jobs = [os.urandom(100).hex() for _ in range(2000)]
    assert peer.call("RPUSH", "jobs", *jobs) == len(jobs)
    with peer.connect() as other:
        other.pipeline([("SELECT", 1), ("RPUSH", "jobs", "other"), ("LPOP", "jobs")])
        migration = ready(follow, [peer], [node])
        for _ in range(3):  # Enough for a large key's changes to be replayed.
            other.pipeline([("MULTI",), ("RPUSH", "jobs", "other"), ("LPOP", "jobs"), ("EXEC",)])
            lines = migration.log().count("Following")
            wait_until(
                lambda lines=lines: not migration.running or migration.log().count("Following") > lines
            )
    assert peek(node, "LRANGE", "jobs", 0, -1) == jobs


def test_a_source_with_a_replica_is_made_to_name_its_database_for_replays(make_peers, make_cluster, follow):
    (peer, _), (node,) = make_peers(replicas=1), make_cluster(shards=1, replicas=0).nodes
    assert peer.call("RPUSH", "jobs", *(os.urandom(100) for _ in range(500)))
    migration = ready(follow, [peer], [node])

    def replayed():
        before = dumps(peer)
        carry(peer, node, "RPUSH", "jobs", "more")
        return dumps(peer) == before

    wait_until(replayed, "a change that costs no copy")
    migration.finish()
    assert_same([peer], [node], at_least=1)


def test_a_removal_by_name_among_unequal_scores_arrives_as_the_source_made_it(
    make_peers, make_cluster, follow
):
    (peer,), (node,), chance = make_peers(), make_cluster(shards=1, replicas=0).nodes, random.Random(1)
    members = (word for number in range(2000) for word in (number % 2, chance.randbytes(20).hex()))
    assert peer.call("ZADD", "places", *members) == 2000
    migration = ready(follow, [peer], [node])
    for first in range(0, 250, 5):
        peer.call("ZREMRANGEBYLEX", "places", f"[{first:02x}", f"({first + 1:02x}")
        carry(peer, node, "RPUSH", "marks", first)
    migration.finish()
    assert_same([peer], [node], at_least=2)


def test_the_stream_of_changes_has_blanks_for_messages(make_cluster):
    """The tool of 0.2.1, which may be running through an upgrade, takes a message for a flush."""
    node = make_cluster(shards=1, replicas=0).primary()
    with node.connect() as feed, node.connect() as subscriber:
        subscriber.call("SUBSCRIBE", "trips")
        start = feed.call("QUORATE", "EXPORT", "CHANGES")[4]
        for length in range(110):
            node.call("PUBLISH", "trips", "started" + "." * length)
        _, _, entries, _, end = feed.call("QUORATE", "EXPORT")
    stream = entries.encode(errors="surrogateescape")
    assert b"started" not in stream and len(stream) == end - start > 5000


def test_another_cluster_at_the_sources_address_is_not_copied(make_peers, make_cluster, follow):
    (source,), (peer,) = make_cluster(shards=1, replicas=0).nodes, make_peers()
    (other,) = make_cluster(shards=1, replicas=0).nodes
    assert other.call("SET", "foreign", 1) == "OK" and other.terminate() == 0
    migration = ready(follow, [source], [peer])
    source.kill()
    other.port = source.port
    other.start()
    wait_until(lambda: "a node of another cluster" in migration.log() or peer.call("DBSIZE"), "an outcome")
    assert peer.call("DBSIZE") == 0
