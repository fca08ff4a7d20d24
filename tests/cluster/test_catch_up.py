"""Replicas that fall behind, or start from nothing, while the primary is under load."""

import time

import pytest
from harness import wait_until

pytestmark = pytest.mark.slow
MB = 1 << 20


def syncs(node):
    info = node.info("stats")
    return int(info["sync_partial_ok"]), int(info["sync_full"])


def peak_heap(node, until):
    peak = 0

    def sample():
        nonlocal peak
        peak = max(peak, node.heap())
        return until()

    wait_until(sample, timeout=120)
    return peak


@pytest.mark.parametrize("settings", [{}, {"slow_margin": "10s"}], ids=["default", "joins-while-slow"])
def test_a_slow_replica_syncs_once_in_bounded_memory(make_cluster, load, settings):
    """By default it catches up while it is slow, but need not be let in until it keeps pace."""
    cluster = make_cluster(shards=1, backlog_memory="64mb", **settings)
    traffic = load(cluster, workload="set", value_size=1000, keys=150_000, rate=5000, timeout=20)
    primary, slow, _ = cluster.copies()
    slow.kill()
    slow.wipe()
    wait_until(lambda: slow not in cluster.copies())
    full_before, heap_before = syncs(primary)[1], primary.heap()
    slow.start()

    def limp():
        """It gets a fifth of the time, in steps too short to look like a failure."""
        slow.pause()
        time.sleep(0.08)
        slow.resume()
        return slow in cluster.copies() or (not settings and caught_up())

    def caught_up():
        offsets = [int(node.info("replication")["master_repl_offset"]) for node in (primary, slow)]
        return slow.info("replication").get("master_sync_in_progress") == "0" and offsets[1] > offsets[0] - MB

    assert peak_heap(primary, limp) < heap_before + 80 * MB
    assert peak_heap(primary, lambda: slow in cluster.copies()) < heap_before + 80 * MB
    assert syncs(primary)[1] == full_before + 1
    assert traffic.finish()["errors"] == 0
    cluster.wait_identical()


def test_a_value_larger_than_every_buffer_replicates(make_cluster):
    cluster = make_cluster(shards=1, backlog_memory="16mb")
    value = "0123456789abcdef" * (6 * MB)
    primary, replica, _ = cluster.copies()
    assert primary.call("SET", "huge", value) == "OK"
    replica.restart(empty=True)
    cluster.wait_healthy()
    cluster.wait_identical()
    assert cluster.primary() is primary
    primary.kill()
    assert cluster.call("GET", "huge") == value


def test_a_short_absence_needs_no_snapshot_and_a_long_one_disturbs_nothing(make_cluster, load):
    cluster = make_cluster(shards=1, backlog_memory="32mb", maxmemory="260mb", compact_after="2gb")
    traffic = load(cluster, workload="set", value_size=1000, keys=200_000, rate=500, timeout=20)
    primary, replica, _ = cluster.copies()
    tenure, (partial, full), heap_before = cluster.shard()["tenure"], syncs(primary), primary.heap()

    def absence(megabytes_missed, compact=False, empty=False):
        replica.kill()
        wait_until(lambda: replica not in cluster.copies())
        assert all(cluster.call("SET", "filler", "x" * MB) == "OK" for _ in range(megabytes_missed))
        if compact:
            primary.call("BGSAVE")
            wait_until(lambda: primary.info()["aof_rewrite_in_progress"] == "0", "the compaction")
        if empty:
            replica.wipe()
        replica.start()
        return peak_heap(primary, lambda: replica in cluster.copies())

    absence(megabytes_missed=1)
    assert syncs(primary)[0] > partial and syncs(primary)[1] == full
    assert absence(megabytes_missed=50) < heap_before + 80 * MB
    assert syncs(primary)[1] == full
    assert absence(megabytes_missed=50, compact=True) < heap_before + 80 * MB
    assert syncs(primary)[1] == full
    assert absence(megabytes_missed=50, compact=True, empty=True) < heap_before + 80 * MB
    assert syncs(primary)[1] == full + 1
    assert cluster.shard()["tenure"] == tenure and traffic.finish()["errors"] == 0
    cluster.wait_identical()


def test_a_large_shard_waits_longer_for_a_node_that_stopped_on_purpose(make_cluster):
    cluster = make_cluster(shards=1, spares=1, compact_after="2gb")
    assert all(cluster.call("SETRANGE", f"key{n}", MB - 100, "x") == MB - 99 for n in range(800))
    cluster.wait_healthy()
    copies = cluster.copies()
    (spare,) = set(cluster.nodes) - set(copies)
    assert copies[1].terminate() == 0
    time.sleep(6.5)
    copies[1].start()
    wait_until(lambda: set(cluster.copies()) == set(copies), "the node to be back")
    assert "is to hold shard" not in spare.log()


def test_a_deposed_primary_repairs_the_keys_that_its_last_writes_touched(make_cluster):
    cluster = make_cluster(shards=1)
    old, *replicas = cluster.copies()
    assert old.call("SET", "{a}count", 10) == "OK"
    assert old.call("RPUSH", "{a}list", *range(1000)) == 1000
    dropped = [("INCR", "{a}count"), ("LPOP", "{a}list"), ("SET", "{a}ghost", 1)]
    with old.connect() as connection:
        # The transaction is too large for the links' buffers, so the replicas never get all of it.
        connection.pipeline([("MULTI",), ("SET", "{a}filler", "x" * 20 * MB), *dropped])
        for node in replicas:
            node.pause()
        connection.send(("EXEC",))
        wait_until(lambda: old.info("keyspace").get("db0", "").startswith("keys=4,"), "the writes to run")
        old.pause()
    for node in replicas:
        node.resume()
    new = cluster.wait_for_heir(0, old)
    assert cluster.call("INCRBY", "{a}count", 5) == 15
    assert cluster.call("COPY", "{a}list", "{a}copy") == 1
    full_copies = old.log().count("taking a full copy")
    old.resume()
    wait_until(lambda: old in cluster.copies(), "the old primary to be in sync")
    old.wait_logged("repairing")
    assert old.log().count("taking a full copy") == full_copies
    cluster.wait_identical()
    old.restart()
    cluster.wait_healthy()
    cluster.wait_identical()
    assert new.call("MGET", "{a}count", "{a}ghost") == ["15", None]


def test_a_replica_that_the_backlog_no_longer_covers_reads_the_log(make_cluster):
    cluster = make_cluster(shards=1, backlog_memory="1mb")
    primary, replica, _ = cluster.copies()
    full_before = syncs(primary)[1]
    replica.kill()
    wait_until(lambda: replica not in cluster.copies())
    with primary.connect() as connection:
        for batch in range(50):
            connection.pipeline(("APPEND", f"key{n}", str(batch).ljust(n * 200)) for n in range(100))
    replica.start()
    cluster.wait_healthy()
    cluster.wait_identical()
    primary.wait_logged("from the log on disk")
    assert syncs(primary)[1] == full_before
