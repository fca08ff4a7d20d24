"""A shard that has lost two copies, and takes writes through a logger while its full copy is unfinished."""

import signal

from harness import wait_until


def lose_two(make_cluster, early=lambda *_: None, late=lambda *_: None, **settings):
    """Returns the cluster, shard 0's primary, the replica that died last, and the spare. The replica that dies
    first has what `early` writes, and lacks what `late` writes."""
    cluster = make_cluster(shards=5, spares=1, restart_wait="1s", **settings)
    in_sync = {id for shard in cluster.status()["shards"] for id in shard["in_sync"]}
    (spare,) = [node for node in cluster.nodes if node.id not in in_sync]
    (spare.dir / "snapshot.new").mkdir()  # So it cannot save a full copy, until it restarts.
    primary, first, second = cluster.copies(0)
    assert primary.call("RPUSH", cluster.key(0), "before") == 1
    for number in range(30):  # With these compacted away, a joiner needs a full copy.
        assert primary.call("SET", cluster.key(0, "probe"), f"{number:03}" * 50_000) == "OK"
    primary.call("BGSAVE")
    wait_until(lambda: primary.info()["aof_rewrite_in_progress"] == "0", "the compaction")
    early(cluster, primary, first)
    first.kill()
    wait_until(lambda: len(cluster.copies(0)) == 2, "one copy to be dropped")
    late(cluster, primary)
    second.kill()
    wait_until(lambda: cluster.copies(0) == [primary], "the primary to be alone")
    return cluster, primary, second, spare


def log_writes(cluster, primary, spare):
    """Returns the list that shard 0 then holds. It takes several of the parts in which a tail is read."""
    wait_until(lambda: cluster.shard(0)["logger"] == spare.id, "a logger")
    values = [f"{number}:" + "x" * 30_000 for number in range(100)]
    key = cluster.key(0)
    wait_until(lambda: primary.call("SET", cluster.key(0, "probe"), 1) == "OK", "a write")
    for number, value in enumerate(values):
        assert primary.call("RPUSH", key, value) == number + 2
    assert cluster.copies(0) == [primary]
    return ["before", *values]


def assert_heals_with(cluster, values):
    key = cluster.key(0)
    assert cluster.call("LRANGE", key, 0, -1) == values
    assert cluster.call("RPUSH", key, "after") == len(values) + 1
    wait_until(lambda: len(cluster.copies(0)) > 1 and not cluster.shard(0)["logger"], "a second full copy")


def test_a_logger_is_shown_as_one_and_stays_while_it_is_needed(make_cluster):
    cluster, primary, second, spare = lose_two(make_cluster)
    log_writes(cluster, primary, spare)
    assert cluster.shard(0)["state"] == "short"
    assert (
        f"logging and catching up: {spare.address}"
        in cluster.run("status", primary.address, check=False).stdout
    )
    assert not spare.admin("NODE")["ready"]
    assert any(
        spot["name"] == primary.rack and spot["shards"] for spot in primary.admin("STATUS")["weak_spots"]
    )
    assert primary.call("WAIT", 1, 10) == 0

    for shard in range(1, 5):  # No shard can then lend a copy.
        cluster.replicas(shard)[0].kill()
        wait_until(lambda shard=shard: len(cluster.copies(shard)) == 2, "a shard to be short")
    spare.signal(signal.SIGTERM)
    wait_until(lambda: "was told to stop, but shard 0" in spare.log(), "the logger to say that it is needed")
    assert primary.call("SET", cluster.key(0, "probe"), 2) == "OK"
    second.start()
    assert spare.wait_down() == 0


def test_an_old_copy_and_the_logger_outlive_the_primary(make_cluster):
    cluster, primary, second, spare = lose_two(make_cluster)
    values = log_writes(cluster, primary, spare)
    cluster.kill([primary, spare])
    cluster.start([second, spare])
    assert_heals_with(cluster, values)


def test_a_recovery_keeps_the_log_of_a_logger_that_was_rebooted(make_cluster):
    cluster, primary, second, spare = lose_two(make_cluster)
    values = log_writes(cluster, primary, spare)
    cluster.kill([primary, spare])
    spare.drop_shared_memory()
    cluster.start([second, spare])
    wait_until(lambda: "has the whole log" in second.log(), "the splice")
    wait_until(lambda: second.admin("STATUS")["shards"][0]["state"] == "down", "the shard to be down")
    report = cluster.run("recover", second.address, "--yes", *cluster.gone()).stdout
    assert "unless the logger's disk was rolled back" in " ".join(report.split())
    assert_heals_with(cluster, values)


def test_a_logger_that_returns_after_a_recovery_saves_its_log_as_a_backup(make_cluster):
    assert_a_late_logger_saves_its_log(make_cluster, *lose_two(make_cluster))


def assert_a_late_logger_saves_its_log(make_cluster, cluster, primary, second, spare):
    values, key = log_writes(cluster, primary, spare), cluster.key(0)
    assert primary.call("LPOP", key) == values[0]
    cluster.kill([primary, spare])
    second.start()
    wait_until(lambda: second.admin("STATUS")["shards"][0]["state"] == "down", "the shard to be down")
    report = cluster.run("recover", second.address, "--yes", *cluster.gone()).stdout
    assert f"Its logger {spare.id[:8]}" in " ".join(report.split())
    assert cluster.call("LRANGE", key, 0, -1) == values[:1]

    spare.start()
    wait_until(lambda: "overruled" in str(cluster.status()["problems"]), "the logger to raise a problem")
    (backup,) = spare.dir.glob("overruled-*-log")
    other = make_cluster(shards=1, replicas=0)
    other.run("restore", other.address, backup)
    assert other.call("LRANGE", key, 0, -1) == values[1:]
    assert_heals_with(cluster, values[:1])


def test_the_setting_keeps_writes_refused(make_cluster):
    cluster, primary, _, spare = lose_two(make_cluster, log_first="no")
    wait_until(lambda: "taking a full copy" in spare.log(), "a full copy")
    assert primary.call("WAIT", 1, 1000) == 0
    assert primary.call("SET", cluster.key(0), 1).code == "NOREPLICAS"
    assert cluster.shard(0)["logger"] is None
