"""quorate migrate between Quorate and real servers, in both directions."""

import os
import random
import re
import subprocess
import time
from pathlib import Path
from types import SimpleNamespace

import pytest
from datasets import (
    FAR,
    Client,
    assert_same,
    filling,
    has_field_deadlines,
    large_keys,
    primaries,
    writing,
)
from harness import Peer, wait_until
from migrations import both_ways, load_library, migrate, peek, sides

MANUAL = (Path(__file__).parents[2] / "docs" / "migration.md").read_text()


@both_ways
@pytest.mark.parametrize("peer_shards", [0, 3])
def test_copies_everything_between_any_shapes(make_peers, make_cluster, inward, peer_shards):
    peers, cluster = make_peers(peer_shards), make_cluster(shards=2, replicas=0)
    source, target = sides(inward, peers, cluster)
    Client(source).fill(filling(2, has_field_deadlines(peers[0])))
    load_library(source, 1)
    assert "The two sides match" in migrate(source, target).stdout
    assert_same(source, target, at_least=120)
    assert all(server.call("FCALL", "fare", 0) == 1 for server in target)


@pytest.mark.parametrize("peer_shards", [0, 1])
def test_small_strings_are_read_together_and_other_types_among_them_are_not_lost(
    make_peers, make_cluster, peer_shards
):
    (peer,), cluster = make_peers(peer_shards), make_cluster(shards=2, replicas=0)
    keys = [f"{{{number % 50}}}{number}" for number in range(30_000)]
    writes = [
        ("RPUSH", key, n) if n % 11 == 0 else ("SET", key, n * (n % 3) or "", *("PXAT", FAR + n) * (n % 2))
        for n, key in enumerate(keys)
    ]
    with peer.connect() as connection:
        connection.pipeline(writes)
    assert "The two sides match" in migrate([peer], cluster.nodes).stdout
    gets = int(re.search(r"calls=(\d+)", peer.info("commandstats")["cmdstat_mget"])[1])
    assert peer_shards or gets < len(keys)  # The copy and the comparison each read them all.

    reads = [
        read
        for n, key in enumerate(keys)
        for read in (("LPOP" if n % 11 == 0 else "GET", key), ("PEXPIRETIME", key))
    ]
    with peer.connect() as connection, cluster.add_gateway().connect() as copy:
        assert copy.pipeline(reads) == connection.pipeline(reads)


def fail_over(servers):
    """Kills a primary, one with a large key if there is one, and has a replica take its place."""
    old = max(primaries(servers), key=lambda each: each.call("EXISTS", "large stream") == 1)
    if not isinstance(old, Peer):
        return old.kill()
    heir = next(each for each in servers if each.info("replication").get("master_port") == str(old.port))
    old.kill()
    clustered = heir.info("cluster")["cluster_enabled"] == "1"
    assert (
        heir.call(*(("CLUSTER", "FAILOVER", "TAKEOVER") if clustered else ("REPLICAOF", "NO", "ONE"))) == "OK"
    )


@both_ways
@pytest.mark.parametrize("peer_shards", [0, 2])
def test_follows_load_through_a_failover_on_each_side(make_peers, make_cluster, follow, inward, peer_shards):
    peers, cluster = make_peers(peer_shards, replicas=1), make_cluster(shards=3 - peer_shards // 2)
    source, target = sides(inward, peers, cluster)
    Client(source).fill(filling(3, has_field_deadlines(peers[0]), rounds=1))
    with writing(source) as writer:
        migration = follow(source, target)
        migration.wait_for("Ready for the cut-over")
        for side in (source, target):
            writer.wait_for(1000)
            fail_over(side)
            writer.wait_for(500)
            migration.wait_ready()
        load_library(source, 2)
        writer.wait_for(1000)
    migration.finish()
    assert_same(source, target, at_least=500)
    running = lambda servers: [server for server in servers if server.running]  # noqa: E731
    migrate(running(source), running(target), "--compare")


@both_ways
def test_each_side_fails_over_during_the_copy(make_peers, make_cluster, follow, inward):
    source, target = sides(inward, make_peers(shards=1, replicas=1), make_cluster(shards=1))
    with primaries(source)[0].connect() as connection:
        connection.pipeline(("SET", number, os.urandom(1000)) for number in range(6000))
    with writing(source) as writer:
        migration = follow(source, target, "--max-rate", "5")
        for side, copied in ((target, 1000), (source, 2500)):
            wait_until(lambda copied=copied: sum(each.call("DBSIZE") for each in primaries(target)) > copied)
            fail_over(side)
        migration.wait_for("Ready for the cut-over")
        writer.wait_for(100)
    migration.wait_ready()
    migration.finish()
    assert_same(source, target, at_least=6000)


def test_goes_through_a_gateway_but_cannot_follow_one(make_peers, make_cluster):
    peers, back, cluster = make_peers(), make_peers(), make_cluster(shards=2, replicas=0)
    gateway = [cluster.add_gateway()]
    Client(peers).fill(filling(4, has_field_deadlines(peers[0]), rounds=1))
    migrate(peers, gateway)
    assert "cannot be followed" in migrate(gateway, back, "--follow", check=False, timeout=60).stderr
    migrate(gateway, back)
    assert_same(peers, back, at_least=40)


def test_reads_a_source_over_tls(make_peers, make_cluster, follow, folder, ports):
    certificate, key, port = folder / "peer.pem", folder / "peer.key", ports.take()
    request = "openssl req -x509 -newkey ed25519 -nodes -subj /CN=test -addext subjectAltName=IP:127.0.0.1"
    subprocess.run([*request.split(), "-keyout", key, "-out", certificate], check=True, capture_output=True)
    peers = make_peers(tls_port=port, tls_cert_file=certificate, tls_key_file=key, tls_auth_clients="no")
    ours, secure = make_cluster(shards=1, replicas=0).nodes, SimpleNamespace(address=f"127.0.0.1:{port}")
    with writing(peers) as writer:
        migration = follow([secure], ours, "--from-tls-ca-file", str(certificate))
        migration.wait_for("Ready for the cut-over")
        writer.wait_for(1000)
    migration.finish()
    assert_same(peers, ours, at_least=100)


@both_ways
def test_changes_to_large_keys_are_replayed_and_not_copied(make_peers, make_cluster, follow, inward):
    source, target = sides(inward, make_peers(), make_cluster(shards=1, replicas=0))
    written = lambda: int(target[0].info("stats")["total_net_input_bytes"])  # noqa: E731
    with writing(source) as writer:
        migration = follow(source, target)
        migration.wait_for("Ready for the cut-over")
        writer.wait_for(1000)
        migration.wait_ready()
        before, first = written(), writer.count
        writer.wait_for(3000)
    migration.wait_ready()
    assert (written() - before) / (writer.count - first) < 400
    migration.finish()
    assert_same(source, target, at_least=500)


@both_ways
def test_a_key_that_expires_on_the_target_while_the_source_keeps_it(make_peers, make_cluster, follow, inward):
    source, target = sides(inward, make_peers(), make_cluster(shards=1, replicas=0))
    Client(source).fill(large_keys(random.Random(1)))
    elements = source[0].call("LRANGE", "{q}large", 0, -1)
    migration = follow(source, target)
    migration.wait_for("Ready for the cut-over")

    def carried(*command):
        source[0].call(*command)
        source[0].call("SET", "mark", mark := str(time.time()))
        wait_until(lambda: peek(target[0], "GET", "mark") == mark, command)

    def prolong_unseen():
        for _ in range(3):  # Enough for its changes to be replayed.
            carried("RPUSH", "{q}large", "early")
        carried("PEXPIRE", "{q}large", 4000)
        migration.pause()
        source[0].call("RPUSHX", "{q}large", "late")
        if source[0].call("PEXPIREAT", "{q}large", FAR) == 1:
            return True
        migration.resume()  # This test was too slow, and the key has expired at the source too.
        carried("RPUSH", "{q}large", *elements)
        return False

    wait_until(prolong_unseen)
    assert source[0].call("LLEN", "{q}large") > 2000
    wait_until(lambda: peek(target[0], "EXISTS", "{q}large") == 0, "its expiry")
    migration.resume()
    migration.finish()
    assert_same(source, target, at_least=6)


@both_ways
def test_follows_a_flush_and_the_removal_of_a_library(make_peers, make_cluster, follow, inward):
    source, target = sides(inward, make_peers(), make_cluster(shards=1, replicas=0))
    source[0].call("SET", "old", 1)
    load_library(source, 1)
    migration = follow(source, target)
    migration.wait_for("Ready for the cut-over")
    for command in (["FLUSHALL"], ["SET", "new", 2], ["FUNCTION", "DELETE", "fares"]):
        source[0].call(*command)
    migration.wait_ready()
    migration.finish()
    assert_same(source, target, at_least=1)


def test_the_end_is_refused_while_the_source_is_written_to(make_peers, make_cluster, follow, load):
    cluster = make_cluster(shards=1, replicas=0)
    load(cluster, keys=200)

    def refused():
        """A busy machine may pause the load for the moment that counts."""
        migration = follow(cluster.nodes, make_peers())
        migration.wait_for("Ready for the cut-over")
        return migration.terminate() == 1 and "still being written to" in migration.log()

    wait_until(refused, "a refusal")


@both_ways
def test_compare_names_each_kind_of_difference(make_peers, make_cluster, inward):
    source, target = sides(inward, make_peers(), make_cluster(shards=1, replicas=0))
    for key in ("changed", "missing", "timed", "same"):
        source[0].call("HSET", key, "a", 1, "b", 2)
    load_library(source, 1)
    migrate(source, target)
    Client(target).fill(
        [("HSET", "changed", "b", 3), ("DEL", "missing"), ("PEXPIREAT", "timed", FAR), ("SET", "extra\n", 1)]
    )
    load_library(target, 2)
    done = migrate(source, target, "--compare", check=False)
    assert done.returncode == 1 and "differ in 5 " in done.stderr
    for words in (
        '"changed" has another value',
        '"missing" is missing',
        '"timed" has another expiry',
        r'"extra\n" is only on',
        '"fares" differs',
    ):
        assert words in done.stdout


def test_refuses_before_it_changes_anything(make_peers, make_cluster):
    (peer, replica), ours = make_peers(replicas=1), make_cluster(shards=1, replicas=0).nodes
    peer.call("SET", "key", "theirs")

    def refusal(source, target):
        done = migrate(source, target, check=False)
        assert done.returncode == 1 and ours[0].call("GET", "key") is None
        return done.stderr

    assert "is a replica" in refusal([replica], ours)
    assert "must be Quorate" in refusal([peer], [peer])
    assert "are the same" in refusal(ours, ours)
    assert "holds 1 keys" in refusal(ours, [peer])
    load_library([peer], 1)
    load_library(ours, 2)
    assert 'another version of the library "fares"' in refusal([peer], ours)
    peer.call("COPY", "key", "key", "DB", 3)
    assert "db3" in refusal([peer], ours)


def test_names_what_cannot_be_carried_before_the_cut_over(make_peers, make_cluster, follow):
    """Redis 7.0 has no fields that expire, and Quorate lacks Redis 8's arrays and Valkey's server.call."""
    peers, ours = make_peers(), make_cluster(shards=1, replicas=0).nodes
    if not has_field_deadlines(peers[0]):
        source, target, words, cure = (
            ours,
            peers,
            '"odd" cannot be carried.*fields that expire',
            ["HPERSIST", "odd", "FIELDS", 1, "a"],
        )
        Client(ours).fill([("HSET", "odd", "a", 1), ("HPEXPIREAT", "odd", FAR, "FIELDS", 1, "a")])
    elif peers[0].call("ARSET", "odd", 5, "x"):
        source, target, words, cure = peers, ours, '"odd" cannot be carried.*is an array', ["DEL", "odd"]
    else:
        source, target, words, cure = peers, ours, '"odd" cannot be carried', ["FUNCTION", "DELETE", "odd"]
        code = "#!lua name=odd\nif redis.VALKEY_VERSION:len() then redis.register_function('f', function() end) end"
        assert peers[0].call("FUNCTION", "LOAD", code) == "odd"
    source[0].call("SET", "plain", 1)
    migration = follow(source, target)
    migration.wait_for(words)
    migration.wait_for("Following.*1 problems")
    assert "Ready" not in migration.log()
    source[0].call(*cure)
    migration.wait_for("Ready for the cut-over")
    migration.finish()
    assert_same(source, target, at_least=1)


def test_each_side_has_its_own_login_and_the_manuals_rights_are_enough(
    make_peers, make_cluster, follow, folder
):
    (peer,), cluster = (
        make_peers(shards=1),
        make_cluster(shards=1, replicas=0, env={"QUORATE_PASSWORD": "ours"}),
    )
    login = ["--from-user", "mover", "--from-password-file", str(folder / "password")]
    (folder / "password").write_text("LONG-RANDOM\r\n")
    with writing([peer]) as writer, peer.connect() as administrator:
        assert peer.call("ACL", "SETUSER", *re.search("^user (.*)", MANUAL, re.MULTILINE)[1].split()) == "OK"
        writer.wait_for(1)
        peer.call("CONFIG", "SET", "requirepass", "other")  # Open connections stay logged in.
        assert "QUORATE_FROM_PASSWORD" in migrate([peer], cluster.nodes, env=cluster.env, check=False).stderr
        migration = follow([peer], cluster.nodes, *login, env={"QUORATE_TO_PASSWORD": "ours"})
        migration.wait_for("Ready for the cut-over")
        writer.wait_for(2000)
        administrator.call("CONFIG", "SET", "requirepass", "")
    peer.call("CLIENT", "PAUSE", 60000, "WRITE")
    migration.finish()
    assert_same([peer], cluster.nodes, at_least=500)


def test_a_rate_limit_and_an_early_stop(make_peers, make_cluster, follow):
    ours, peers = make_cluster(shards=1, replicas=0).nodes, make_peers()
    with peers[0].connect() as connection:
        connection.pipeline(("SET", number, os.urandom(1000)) for number in range(10_000))
    migration = follow(peers, ours, "--max-rate", "0.01")
    migration.wait_for("(?s)Copying.*Copying")
    assert migration.terminate() == 1 and "stopped before its end" in migration.log()
    assert 0 < ours[0].call("DBSIZE") < 5000


def test_a_full_target_and_slots_that_move_end_it_with_the_reason(make_peers, make_cluster, follow):
    cluster, peers = make_cluster(shards=2, replicas=0), make_peers(maxmemory="3mb")
    Client(cluster.nodes).fill(("SET", number, os.urandom(100_000)) for number in range(100))
    full = migrate(cluster.nodes, peers, check=False)
    assert full.returncode == 1 and "may not fit" in full.stdout and "OOM" in full.stderr

    migration = follow(cluster.nodes, make_peers(), "--timeout", "1")
    migration.wait_for("Ready for the cut-over")
    cluster.run("reshard", cluster.address, "--shards", 1, "--yes")
    assert migration.wait_down() == 1 and "Slots must not move" in migration.log()
