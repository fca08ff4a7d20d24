"""quorate migrate does not end with success after a loss that no stream of changes shows."""

import signal
import time

import pytest
from datasets import Client, assert_same
from harness import key_in, key_slot, wait_until
from migrations import both_ways, load_library, migrate, peek, ready, sides


def end_after_pause(migration):
    migration.signal(signal.SIGTERM)
    migration.resume()
    return migration.wait_down()


@pytest.mark.parametrize("finished", [True, False], ids=["moved", "moving"])
def test_a_slot_that_moves_just_before_the_end(make_peers, make_cluster, follow, finished):
    peers, ours = make_peers(shards=2), make_cluster(shards=1, replicas=0).nodes
    giver, taker = peers
    key = key_in([[0, 100]], "key")
    slot, (giver_id, taker_id) = key_slot(key), (peer.call("CLUSTER", "MYID") for peer in peers)
    migration = ready(follow, peers, ours)
    assert taker.call("CLUSTER", "SETSLOT", slot, "IMPORTING", giver_id) == "OK"
    assert giver.call("CLUSTER", "SETSLOT", slot, "MIGRATING", taker_id) == "OK"
    with taker.connect() as connection:
        assert connection.pipeline([("ASKING",), ("SET", key, "acknowledged")]) == ["OK", "OK"]
    migration.pause()
    for peer in (taker, giver) if finished else ():
        assert peer.call("CLUSTER", "SETSLOT", slot, "NODE", taker_id) == "OK"
    assert end_after_pause(migration) == 1 and "Slots must not move" in migration.log()


def test_a_source_that_restarts_just_before_the_end(make_peers, make_cluster, follow):
    peers, ours = make_peers(), make_cluster(shards=1, replicas=0).nodes
    migration = ready(follow, peers, ours, "--no-fence")
    peers[0].call("SET", "old", "x" * 1000)
    wait_until(lambda: peek(ours[0], "EXISTS", "old") == 1, "the old key")
    migration.pause()
    peers[0].kill()
    peers[0].start()
    peers[0].call("SET", "new", 1)
    if end_after_pause(migration) == 0:
        assert_same(peers, ours, at_least=1)
    else:
        assert "To try again, add --replace" in migration.log()


def test_a_library_that_is_still_on_its_way_is_waited_for(make_peers, make_cluster, follow):
    peers, ours = make_peers(), make_cluster(shards=1, replicas=0).nodes
    migration = ready(follow, peers, ours)
    migration.pause()
    assert peers[0].call("EVAL", "for n = 1, 200000 do redis.call('INCR', 'count') end", 0) is None
    load_library(peers, 1)
    migration.signal(signal.SIGINT)
    migration.resume()
    wait_until(lambda: not migration.running or "No cut-over" in migration.log(), "the outcome")
    assert "has every change" in migration.log() and migration.wait_down() == 0
    assert_same(peers, ours, at_least=1)


def test_a_copy_into_another_database(make_peers, make_cluster, follow):
    peers, ours = make_peers(), make_cluster(shards=1, replicas=0).nodes
    peers[0].call("SET", "key", 1)
    migration = ready(follow, peers, ours)
    assert peers[0].call("COPY", "key", "kept", "DB", 3) == 1
    assert migration.terminate() == 1 and "db3" in migration.log()


def test_a_library_that_only_one_shard_of_the_source_deletes(make_peers, make_cluster, follow):
    peers, ours = make_peers(shards=2), make_cluster(shards=1, replicas=0).nodes
    load_library(peers, 1)
    migration = ready(follow, peers, ours)
    peers[0].call("FUNCTION", "DELETE", "fares")
    wait_until(lambda: peek(ours[0], "FUNCTION", "LIST") == [], "the library to go")
    assert migration.terminate() == 1 and '"fares" differs' in migration.log()


@both_ways
def test_a_target_that_may_evict(make_peers, make_cluster, follow, inward):
    source, target = sides(inward, make_peers(maxmemory="1gb"), make_cluster(shards=1, replicas=0))
    name, on, off = (
        ("evictable-keys", "*", "") if inward else ("maxmemory-policy", "allkeys-lru", "noeviction")
    )
    source[0].call("SET", "key", 1)
    assert target[0].call("CONFIG", "SET", name, on) == "OK"
    assert "may evict" in migrate(source, target, check=False).stderr and target[0].call("DBSIZE") == 0
    target[0].call("CONFIG", "SET", name, off)
    migration = ready(follow, source, target)
    target[0].call("CONFIG", "SET", name, on)
    assert migration.terminate() == 1 and "may evict" in migration.log()


def test_a_source_with_a_shard_that_is_down(make_peers, make_cluster):
    cluster, peers = make_cluster(shards=3, replicas=0), make_peers()
    gateway, lost, witness = cluster.add_gateway(hold_time=0.1), cluster.primary(1), cluster.primary(0)
    assert cluster.call("SET", cluster.key(1), "acknowledged") == "OK"
    lost.kill()
    wait_until(lambda: witness.admin("STATUS")["shards"][1]["state"] == "down", "the shard to be down")
    for options in ([], ["--compare"]):
        done = migrate([witness], peers, *options, check=False)
        assert done.returncode == 1 and "no live primary" in done.stderr
    assert migrate([gateway], peers, "--timeout", 1, check=False).returncode == 1


def open_move(peers):
    giver, taker = peers
    assert giver.call("CLUSTER", "SETSLOT", 5, "MIGRATING", taker.call("CLUSTER", "MYID")) == "OK"
    return "Slots must not move", lambda: giver.call("CLUSTER", "SETSLOT", 5, "STABLE")


def key_in_another_database(peers):
    peers[0].call("SET", "key", 1)
    assert peers[0].call("COPY", "key", "kept", "DB", 3) == 1

    def cure():
        with peers[0].connect() as connection:
            connection.pipeline([("SELECT", 3), ("FLUSHDB",)])

    return "db3", cure


def library_on_one_shard(peers):
    load_library(peers, 1)
    peers[0].call("FUNCTION", "DELETE", "fares")
    time.sleep(0.2)  # So that the other shard's copy of it has come and gone.
    load_library(peers[:1], 1)
    time.sleep(0.2)
    peers[0].call("FUNCTION", "DELETE", "fares")
    return '"fares" differs', lambda: load_library(peers, 1)


@pytest.mark.parametrize(
    "shards, spoil", [(2, open_move), (0, key_in_another_database), (2, library_on_one_shard)]
)
def test_what_would_fail_the_cut_over_is_named_and_can_be_mended(
    make_peers, make_cluster, follow, shards, spoil
):
    peers, ours = make_peers(shards), make_cluster(shards=1, replicas=0).nodes
    migration = ready(follow, peers, ours)
    words, cure = spoil(peers)
    migration.wait_for(f"(?s)No longer ready.*Problem: [^\n]*{words}")
    migration.signal(signal.SIGINT)
    migration.wait_for("Still following")
    Client(peers).fill([("SET", "later", 1)])
    cure()
    migration.wait_ready()
    migration.finish()
    assert_same(peers, ours, at_least=1)


def test_a_second_ctrl_c_gives_up(make_peers, make_cluster, follow):
    peers, ours = make_peers(), make_cluster(shards=1, replicas=0).nodes
    migration = ready(follow, peers, ours)
    key_in_another_database(peers)

    def insisted():
        migration.signal(signal.SIGINT)
        time.sleep(0.1)
        return not migration.running

    wait_until(insisted, "it to give up")
    assert migration.wait_down() == 1 and "Still following" in migration.log()
    assert peers[0].call("SET", "key", 2) == "OK"


def test_notifications_and_eviction_that_the_target_lacks_are_named(make_peers, make_cluster):
    peers = make_peers(notify_keyspace_events="Ex", maxmemory="1gb", maxmemory_policy="volatile-lru")
    ours = make_cluster(shards=1, replicas=0).nodes
    output = migrate(peers, ours).stdout
    assert "notify-keyspace-events to xE" in output and "volatile-lru" in output
    ours[0].call("CONFIG", "SET", "notify-keyspace-events", "AKE")
    assert "notify-keyspace-events" not in migrate(peers, ours).stdout
