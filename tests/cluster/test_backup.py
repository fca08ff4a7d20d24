"""quorate backup and quorate restore."""

import subprocess
import threading

import pytest
from harness import QUORATE, quorate


def fill(cluster):
    """One key of each type, and returns the reads that must give the same answers after a restore."""
    for command in [
        ("SET", "hold", "12.50", "PXAT", 4102444800000),
        ("HSET", "trip", "state", "riding", "fare", 7),
        ("ZADD", "seen", 1, "a", 2, "b"),
        ("RPUSH", "queue", *range(50_000)),
        ("SADD", "zone", "x"),
        ("XADD", "events", "1-1", "kind", "start"),
        ("XGROUP", "CREATE", "events", "billing", 0),
        ("XREADGROUP", "GROUP", "billing", "one", "STREAMS", "events", ">"),
    ]:
        assert cluster.call(*command)
    script = cluster.primary(0).call("SCRIPT", "LOAD", "return redis.call('GET', KEYS[1])")
    return script, [
        ("GET", "hold"),
        ("PEXPIRETIME", "hold"),
        ("HGETALL", "trip"),
        ("ZRANGE", "seen", 0, -1, "WITHSCORES"),
        ("LRANGE", "queue", 0, -1),
        ("SMEMBERS", "zone"),
        ("XPENDING", "events", "billing"),
    ]


@pytest.mark.parametrize("shards", [1, 5])
def test_restores_into_a_cluster_of_another_size(make_cluster, folder, shards):
    source = make_cluster(shards=3)
    script, reads = fill(source)
    assert "Saved 3 shards" in source.run("backup", source.address, folder / "backup").stdout

    target = make_cluster(shards=shards, replicas=2 if shards == 1 else 0)
    target.run("restore", target.address, folder / "backup")
    assert [target.call(*read) for read in reads] == [source.call(*read) for read in reads]
    assert target.call("EVALSHA", script, 1, "hold") == "12.50"
    target.wait_identical()


def test_a_shard_is_saved_at_one_position_under_load(make_cluster, load, folder):
    source = make_cluster(shards=1)
    traffic = load(source, keys=30_000)
    accounts = [f"{{bank}}{number}" for number in range(2000)]
    stop = threading.Event()
    with source.primary().connect() as connection:
        connection.pipeline(("SET", account, 100) for account in accounts)

        def transfer():
            while not stop.is_set():
                for payer, payee in zip(accounts[:200], accounts[-200:]):
                    connection.pipeline([("MULTI",), ("DECR", payer), ("INCR", payee), ("EXEC",)])

        thread = threading.Thread(target=transfer)
        thread.start()
        source.run("backup", source.address, folder / "backup")
        stop.set()
        thread.join()
    traffic.finish()

    target = make_cluster(shards=2, replicas=0)
    target.run("restore", target.address, folder / "backup")
    assert sum(map(int, target.call("MGET", *accounts))) == 100 * len(accounts)


def test_a_backup_outlasts_a_failover_and_shows_its_progress(make_cluster, folder):
    source = make_cluster(shards=1, node_timeout="10s", evict_after="10s")
    _, reads = fill(source)
    old = source.primary()
    old.pause()
    command = [QUORATE, "backup", source.awake()[0].address, folder / "backup"]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as backup:
        assert "0 of 1 shards" in backup.stderr.readline()
        old.kill()
        assert backup.wait(120) == 0, backup.stderr.read()

    target = make_cluster(shards=1, replicas=0)
    target.run("restore", target.address, folder / "backup")
    assert [target.call(*read) for read in reads] == [source.call(*read) for read in reads]


def test_refuses_to_harm(make_cluster, folder):
    cluster = make_cluster(shards=1, replicas=0)
    backup = folder / "backup"
    cluster.call("SET", "kept", 1)
    cluster.run("backup", cluster.address, backup)
    cluster.call("SET", "later", 2)

    def refusal(*arguments):
        done = quorate(*arguments, check=False)
        assert done.returncode == 1 and cluster.call("GET", "later") == "2"
        return done.stderr

    assert "not empty" in refusal("backup", cluster.address, backup)
    assert "--replace" in refusal("restore", cluster.address, backup)
    assert "no finished backup" in refusal("restore", cluster.address, folder)
    part = backup / "shard-0.entries"
    sound = part.read_bytes()
    for damaged in (sound[:-1], sound[:45] + bytes([sound[45] ^ 1]) + sound[46:]):
        part.write_bytes(damaged)
        assert "damaged" in refusal("restore", cluster.address, backup, "--replace", "--yes")
    assert "malformed" in cluster.call("QUORATE", "IMPORT", b"\2\0\0\0\0\0\xff\xff")

    part.write_bytes(sound)
    cluster.run("restore", cluster.address, backup, "--replace", "--yes")
    assert (cluster.call("GET", "kept"), cluster.call("GET", "later")) == ("1", None)
