"""A migration leaves its source as it found it, and does not slow it."""

import os
import time

from datasets import FAR, assert_same, has_field_deadlines
from harness import Error, wait_until
from migrations import both_ways, dumps, migrate, peek, ready, sides


def carried(source, target, *commands):
    """The mark is no key of its own, so that it costs no DUMP."""
    with source.connect() as connection:
        assert not any(isinstance(reply, Error) for reply in connection.pipeline(commands))
        connection.call("HSET", "huge", "mark", mark := str(time.time()))
    wait_until(lambda: peek(target, "HGET", "huge", "mark") == mark, commands)


def test_a_source_does_not_wait_for_the_migration_when_it_shuts_down(make_peers, make_cluster, follow):
    (peer,), ours = make_peers(shutdown_timeout=3600), make_cluster(shards=1, replicas=0).nodes
    migration = ready(follow, [peer], ours)
    assert peer.call("SET", "key", 1) == peer.call("CONFIG", "SET", "shutdown-on-sigterm", "save") == "OK"
    assert peer.terminate() == 0
    peer.start()
    peer.call("SET", "after", 1)
    migration.wait_ready()
    migration.finish()
    assert_same([peer], ours, at_least=2)


def test_the_migration_does_not_stand_in_for_a_lost_replica(make_peers, make_cluster, follow):
    (peer, replica), ours = make_peers(replicas=1), make_cluster(shards=1, replicas=0).nodes
    peer.call("CONFIG", "SET", "min-replicas-to-write", 1)
    migration = ready(follow, [peer], ours)
    replica.kill()
    wait_until(lambda: isinstance(peer.call("SET", "key", 1), Error), "writes to be refused", 20)
    replica.start()
    replica.follow(peer)
    wait_until(lambda: peer.call("SET", "key", 2) == "OK", "writes to be taken")
    migration.wait_ready()
    migration.finish()
    assert_same([peer], ours, at_least=1)


@both_ways
def test_a_huge_hash_is_not_dumped_again(make_peers, make_cluster, follow, inward):
    peers = make_peers()
    (source,), (target,) = sides(inward, peers, make_cluster(shards=1, replicas=0))
    timed = has_field_deadlines(peers[0])
    with source.connect() as connection:
        connection.pipeline(("HSET", "huge", n, os.urandom(20).hex()) for n in range(20_000))
    if timed:
        source.call("HPEXPIREAT", "huge", FAR, "FIELDS", 2, 1, 2)
    migration = ready(follow, [source], [target])
    before = dumps(source)
    for n in range(3, 20):
        carried(source, target, ("HINCRBY", "huge", "count", n), ("HINCRBYFLOAT", "huge", "sum", 0.5))
        carried(source, target, ("HDEL", "huge", n, 1000 + n), ("HSET", "huge", 100 + n, "a", 200 + n, "b"))
        carried(source, target, ("PEXPIREAT", "huge", FAR + n) if n % 3 else ("PERSIST", "huge"))
        if timed:
            carried(source, target, ("HPEXPIREAT", "huge", FAR + n, "FIELDS", 2, "count", 300 + n))
            carried(
                source,
                target,
                ("HPERSIST", "huge", "FIELDS", 1, 299 + n),
                ("HPEXPIRE", "huge", 1, "FIELDS", 1, 400 + n),
            )
    assert dumps(source) == before
    migration.finish()
    assert_same([source], [target], at_least=1)


@both_ways
def test_a_huge_key_that_is_made_anew_keeps_to_the_rate(make_peers, make_cluster, follow, inward):
    (source,), (target,) = sides(inward, make_peers(), make_cluster(shards=1, replicas=0))
    with source.connect() as connection:
        connection.pipeline(("ZADD", "{z}parts", n, os.urandom(20).hex()) for n in range(10_000))
    migration = ready(follow, [source], [target], "--max-rate", "1")
    before, start, made = dumps(source), time.monotonic(), 0
    while made < 100:
        source.call("ZUNIONSTORE", "{z}whole", 1, "{z}parts", "WEIGHTS", made := made + 1)
        time.sleep(0.01)
    assert (dumps(source) - before - 3) * 0.3 < time.monotonic() - start  # Each is over 0.3 MB.
    migration.finish()
    assert_same([source], [target], at_least=2)


def test_a_source_that_is_at_maxmemory_is_followed(make_peers, make_cluster, follow):
    (peer,), ours = make_peers(), make_cluster(shards=1, replicas=0).nodes
    peer.call("RPUSH", "jobs", *(os.urandom(100) for _ in range(1000)))
    migration = ready(follow, [peer], ours)
    peer.call("CONFIG", "SET", "maxmemory", 1)
    for _ in range(3):
        assert peer.call("LPOP", "jobs")
        migration.wait_ready()
    migration.finish()
    assert ours[0].call("LLEN", "jobs") == 997


def test_cold_keys_stay_cold(make_peers, make_cluster):
    (peer,), ours = make_peers(), make_cluster(shards=1, replicas=0).nodes
    peer.call("SET", "model", 1)
    peer.call("RESTORE", "cold", 0, peer.call("DUMP", "model"), "IDLETIME", 1000)
    migrate([peer], ours)
    can_be_spared = peer.call("CLIENT", "NO-TOUCH", "ON") == "OK"  # From Redis 7.2.
    assert (peer.call("OBJECT", "IDLETIME", "cold") > 900) == can_be_spared
