"""Small disks, and disks that fill with the node's own files or with others'."""

import os
import random
import shutil
import subprocess
import tempfile
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from harness import PATIENT, Error, wait_until

VALUE = "x" * 100_000


@pytest.fixture
def on_small_disks(make_cluster, with_mount):
    """on_small_disks(SIZE, **settings) gives a cluster whose nodes each have a tmpfs that outlives them."""
    holders = []

    def make(size, replicas=2, shards=1, **settings):
        cluster = make_cluster(shards=shards, replicas=replicas, start=False, **settings)
        for node in cluster.nodes:
            node.dir.mkdir()
            command = [*with_mount(f"-t tmpfs -o size={size} disk {node.dir}"), "sh", "-c", "echo; read _"]
            holders.append(holder := subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE))
            assert holder.stdout.readline()
            node.wrapper = [
                "nsenter",
                f"--target={holder.pid}",
                "--user",
                "--mount",
                "--preserve-credentials",
            ]
            node.disk = Path(f"/proc/{holder.pid}/root{node.dir}")
        cluster.start()
        cluster.create(shards, replicas)
        return cluster

    yield make
    for holder in holders:
        holder.communicate()


def send(cluster, commands):
    """Returns the first error that is no redirect or passing refusal, if there is one."""
    with cluster.primary().connect() as connection:
        for command in commands:
            if isinstance(connection.call(*command), Error) and isinstance(
                reply := cluster.call(*command), Error
            ):
                return reply
    return None


def write(cluster, numbers):
    return send(cluster, (("SET", f"key{n}", VALUE) for n in numbers))


def leave_free(node, size):
    space = os.statvfs(node.disk)
    (node.disk / "filler").write_bytes(bytes(space.f_bavail * space.f_frsize - size))
    wait_until(
        lambda: node.admin("SIZES").get("disk", 1 << 60) < space.f_bavail * space.f_frsize // 2,
        "the disk to be measured",
    )


def fill(node):
    with pytest.raises(OSError, match="No space"), (node.disk / "filler").open("ab", buffering=0) as filler:
        while True:
            filler.write(bytes(1 << 20))


def never_failed_to_write(cluster):
    return not any("No space" in node.log() for node in cluster.nodes)


@pytest.mark.slow
def test_the_disk_that_the_manual_asks_for_takes_any_amount_of_writes(on_small_disks):
    cluster = on_small_disks("256m", maxmemory="64mb")
    for _ in range(14):
        assert write(cluster, range(450)) is None
    assert never_failed_to_write(cluster)


@pytest.mark.parametrize("replicas", [0, 2])
def test_disks_that_the_data_has_outgrown_serve_reads_and_are_freed_by_deletions(on_small_disks, replicas):
    cluster = on_small_disks("32m", replicas)
    assert "disks are full" in write(cluster, range(400))
    assert cluster.call("GET", "key0") == VALUE
    cluster.kill()
    cluster.start()
    assert cluster.call("GET", "key0") == VALUE

    assert cluster.call("DEL", "key1") == 1
    assert send(cluster, (("DEL", f"key{n}") for n in range(2, 400))) is None
    wait_until(lambda: cluster.call("SET", "more", 1) == "OK", "writes to be taken again")
    cluster.wait_healthy()
    cluster.wait_identical()
    assert cluster.call("GET", "key0") == VALUE and never_failed_to_write(cluster)


def test_disks_that_another_program_has_filled_serve_reads(on_small_disks):
    cluster = on_small_disks("32m")
    assert write(cluster, range(20)) is None
    for node in cluster.nodes:
        fill(node)
    wait_until(lambda: "disks are full" in str(cluster.call("SETNX", "key0", 1)), "a refusal")
    wait_until(
        lambda: {problem["kind"] for problem in cluster.status()["problems"]} >= {"disk-full", "disk-low"},
        "status to name the disks",
    )
    assert cluster.run("status", cluster.address, check=False).returncode != 0
    assert cluster.call("GET", "key0") == VALUE
    for node in cluster.nodes:
        (node.disk / "filler").unlink()
    wait_until(lambda: write(cluster, [20]) is None, "writes to be taken again")
    cluster.wait_healthy()
    cluster.wait_identical()


def test_spares_replace_replicas_whose_disks_are_full(on_small_disks):
    cluster = on_small_disks("32m", spares=3)
    full = cluster.replicas()
    for node in full:
        fill(node)
    wait_until(
        lambda: [problem["kind"] for problem in cluster.status()["problems"]].count("disk-low") == 2,
        "status to name both disks",
    )

    def replaced():
        assert "disks are full" not in str(cluster.primary().call("SET", "key", VALUE))
        return not set(full) & set(cluster.copies())

    wait_until(replaced, "both to be left out")
    assert write(cluster, range(5)) is None


def test_a_full_copy_that_joins_brings_no_oom_while_the_primary_has_room(on_small_disks):
    cluster = on_small_disks("256m")
    primary, staying, joining = cluster.copies()
    for node in staying, joining:
        leave_free(node, 24 << 20)
    replies, done = set(), threading.Event()

    def keep_writing():
        with primary.connect() as connection:
            while not done.is_set():
                replies.add(str(connection.call("SET", "key", 1)))

    with ThreadPoolExecutor() as pool:
        writers = [pool.submit(keep_writing) for _ in range(4)]
        try:
            for _ in range(5):
                joining.kill()
                wait_until(lambda: joining not in cluster.copies(), "the copy to be dropped")
                joining.start()
                wait_until(lambda: joining in cluster.copies(), "the copy to join")
        finally:
            done.set()
        for writer in writers:
            writer.result()
    assert "OK" in replies and not [reply for reply in replies if "OOM" in reply]


def test_an_only_copy_serves_after_a_full_disk_and_a_power_cut(on_small_disks):
    with tempfile.TemporaryDirectory(dir="/dev/shm") as rings:
        cluster = on_small_disks("64m", replicas=0, ring_folder=rings)
        node = cluster.primary()
        assert cluster.call("SET", "key", "kept") == "OK"
        fill(node)
        assert any(node.call("SET", n, "x" * 300_000) != "OK" for n in range(10))
        node.kill()
        for ring in Path(rings).iterdir():
            ring.unlink()
        (node.disk / "filler").unlink()
        node.start()
        wait_until(lambda: node.call("GET", "key") == "kept", "the shard to serve", timeout=30)
        node.kill()


def long_names(count, size):
    return [word for n in range(count) for word in (f"field{n}".ljust(size, "_"), random.randrange(100))]


def take_snapshot(node):
    wait_until(lambda: node.info()["aof_rewrite_in_progress"] == "0", "any snapshot to end")
    before = int(node.info()["aof_rewrites"])
    assert node.call("BGSAVE")
    wait_until(lambda: int(node.info()["aof_rewrites"]) > before, "a snapshot", timeout=20)


def test_streams_whose_names_would_outgrow_the_disk_are_taken_and_copied(on_small_disks):
    cluster = on_small_disks("32m", replicas=0)
    node = cluster.primary()
    assert send(cluster, [("XADD", "stream", "*", *long_names(8, 200))] * 20_000) is None
    assert send(cluster, (("COPY", "stream", f"{{stream}}{n}") for n in range(3))) is None
    take_snapshot(node)
    assert "cannot write a snapshot" not in node.log() and never_failed_to_write(cluster)


@pytest.mark.parametrize("kind", ["entries", "hashes", "pending"])
def test_a_snapshot_is_no_larger_than_data_that_shares_its_names(make_cluster, kind):
    cluster = make_cluster(shards=1, replicas=2)
    primary, replica, _ = cluster.copies()
    commands = {
        "entries": [("XADD", "s", "*", *long_names(8, 100)) for _ in range(1000)],
        "hashes": [("HSET", f"h{n}", *long_names(20, 31)) for n in range(1000)],
        "pending": [("XADD", "s", "*", "f", 1)] * 1000
        + [
            ("XGROUP", "CREATE", "s", "g" * 300, 0),
            ("XREADGROUP", "GROUP", "g" * 300, "c", "STREAMS", "s", ">"),
        ],
    }
    assert send(cluster, commands[kind]) is None
    cluster.wait_identical()
    take_snapshot(primary)
    take_snapshot(replica)
    for node in primary, replica:
        assert (node.dir / "snapshot").stat().st_size < int(primary.info()["used_memory"])
    digest = primary.call("QUORATE", "DIGEST")[1]
    cluster.kill()
    cluster.start()
    cluster.wait_healthy()
    assert cluster.primary().call("QUORATE", "DIGEST")[1] == digest


@pytest.mark.parametrize("keys", [170, 400])
def test_a_restore_onto_a_small_disk_ends_or_changes_nothing(on_small_disks, make_cluster, folder, keys):
    source = make_cluster(shards=1, replicas=0)
    assert write(source, range(keys)) is None
    source.run("backup", source.address, folder / "backup")
    cluster = on_small_disks("32m", replicas=0)
    assert cluster.call("SET", "live", 1) == "OK"
    wait_until(lambda: "disk" in cluster.primary().admin("SIZES"), "the disk to be measured")
    result = cluster.run("restore", cluster.address, folder / "backup", "--replace", "--yes", check=False)
    if keys == 170:
        assert result.returncode == 0 and cluster.call("DBSIZE") == keys
    else:
        assert "disk has room for" in result.stderr and cluster.call("GET", "live") == "1"


def test_a_restore_that_a_replicas_disk_cannot_hold_changes_nothing(on_small_disks, make_cluster, folder):
    source = make_cluster(shards=1, replicas=0)
    assert write(source, range(100)) is None
    source.run("backup", source.address, folder / "backup")
    cluster = on_small_disks("32m", slow_margin="10s")
    assert cluster.call("SET", "live", 1) == "OK"
    leave_free(cluster.replicas()[-1], 8 << 20)
    result = cluster.run("restore", cluster.address, folder / "backup", "--replace", "--yes", check=False)
    assert "disk has room for" in result.stderr and cluster.call("GET", "live") == "1"


def test_a_resharding_that_a_disk_cannot_hold_is_refused(on_small_disks):
    cluster = on_small_disks("32m", shards=2, slow_margin="10s")
    for n in range(40):
        assert cluster.call("SET", f"key{n}", VALUE) == "OK"
    cluster.run("reshard", cluster.address, "--shards", 1, "--plan")
    leave_free(cluster.replicas(0)[-1], 8 << 20)
    result = cluster.run("reshard", cluster.address, "--shards", 1, "--yes", check=False)
    assert "no room for its snapshots" in result.stderr and len(cluster.status()["shards"]) == 2


def test_a_plan_does_not_pass_over_the_small_disk_of_a_replica_that_answers_late(on_small_disks):
    cluster = on_small_disks("32m", shards=2, **PATIENT)
    for n in range(40):
        assert cluster.call("SET", f"key{n}", VALUE) == "OK"
    primary, replica = cluster.primary(0), cluster.replicas(0)[-1]
    leave_free(replica, 8 << 20)
    replica.pause()
    result = cluster.run("reshard", primary.address, "--shards", 1, "--plan", check=False)
    assert result.returncode != 0 and "a replica's disk" in result.stderr and replica.address in result.stderr


def test_a_restore_and_a_growth_count_on_no_disk_that_they_could_not_measure(make_cluster, folder):
    cluster = make_cluster(shards=1, replicas=1, spares=2)
    assert cluster.call("SET", "key", VALUE) == "OK"
    primary, replica = cluster.copies()
    spare = next(node for node in cluster.nodes if node not in (primary, replica))
    cluster.run("backup", primary.address, folder / "backup")
    for silent, (verb, *words) in [
        (spare, ("reshard", "--shards", 2, "--yes")),
        (replica, ("restore", folder / "backup", "--replace", "--yes")),
    ]:
        assert silent.call("ACL", "SETUSER", "default", "-quorate|sizes") == "OK"
        result = cluster.run(verb, primary.address, *words, check=False)
        assert "cannot tell whether the data fits" in result.stderr and silent.address in result.stderr


def test_a_script_that_begins_with_a_harmless_write_adds_nothing_to_full_disks(on_small_disks):
    cluster = on_small_disks("32m", replicas=0)
    node = cluster.primary()
    assert node.call("RPUSH", "{q}", "a", "b") == 2 and node.call("EXPIRE", "{q}", 9000) == 1
    leave_free(node, 4 << 20)
    wait_until(lambda: "disks are full" in str(node.call("SET", "probe", 1)), "the refusal")
    renew = "redis.call('EXPIRE', KEYS[1], 9000) return redis.call(unpack(ARGV))"
    assert "OOM" in str(node.call("EVAL", renew, 1, "{q}", "RPUSH", "{q}", VALUE))
    assert node.call("EVAL", renew, 1, "{q}", "RPOP", "{q}") == "b"


def test_a_node_measures_its_disk_for_each_plan(on_small_disks):
    node = on_small_disks("32m", replicas=0).nodes[0]
    filler = node.disk / "another-programs-file"
    for _ in range(5):
        assert node.admin("SIZES")["disk"] > 24 << 20
        filler.write_bytes(bytes(16 << 20))
        assert node.admin("SIZES")["disk"] < 16 << 20
        filler.unlink()


def test_a_resharding_is_refused_for_its_spares_only_if_too_few_have_room(on_small_disks):
    cluster = on_small_disks("32m", replicas=0, spares=2)
    assert write(cluster, range(90)) is None
    first, second = (node for node in cluster.nodes if node is not cluster.primary())
    leave_free(first, 8 << 20)
    cluster.run("reshard", cluster.address, "--shards", 2, "--plan")
    leave_free(second, 8 << 20)
    result = cluster.run("reshard", cluster.address, "--shards", 2, "--plan", check=False)
    assert "no room for its snapshots" in result.stderr


def test_a_plan_does_not_wait_long_for_a_frozen_replicas_disk(make_cluster):
    cluster = make_cluster(shards=1, **PATIENT)
    primary, _, frozen = cluster.copies()
    frozen.pause()
    cluster.run("reshard", primary.address, "--shards", 1, "--plan", timeout=30)


@pytest.fixture
def rings():
    with tempfile.TemporaryDirectory(dir="/dev/shm") as path:
        yield Path(path)


def test_a_shard_comes_back_though_its_longest_log_is_on_a_full_disk(rings, on_small_disks):
    cluster = on_small_disks("32m", ring_folder=rings)
    assert write(cluster, range(5)) is None
    primary, *replicas = cluster.copies()
    for node in replicas:
        node.pause()
    with primary.connect() as connection:
        connection.send(("SET", "late", "in flight"))
        wait_until(
            lambda: any(b"in flight" in log.read_bytes() for log in primary.disk.glob("log-*")),
            "the write to be logged",
        )
    cluster.kill()
    for ring in rings.iterdir():
        ring.unlink()
    fill(primary)
    cluster.start()
    assert cluster.call("GET", "key0", timeout=30) == VALUE


def test_deleted_data_leaves_the_folder(make_cluster):
    cluster = make_cluster(shards=1, replicas=0, compact_after="1mb")
    node = cluster.primary()
    assert write(cluster, range(200)) is None
    take_snapshot(node)
    assert node.call("FLUSHALL") == "OK"
    wait_until(lambda: (node.dir / "snapshot").stat().st_size < 5 << 20, "the snapshot to shrink")


def test_the_rings_of_deleted_folders_leave_room_and_that_of_a_moved_one_stays_whole(on_small_disks, folder):
    (node,) = on_small_disks("24m", replicas=0).nodes
    cluster, moved = node.cluster, folder / "moved"
    node.kill()
    node.settings |= {"ring_folder": node.dir, "ack_after": "memory", "dir": folder / "first"}
    node.start()
    cluster.create(1, 0)
    assert cluster.call("SET", "fare", "\0" * 20_000 + "12.50") == "OK"
    node.kill()
    shutil.copytree(folder / "first", moved)
    shutil.rmtree(folder / "first")

    for _ in range(8):
        node.start()
        node.kill()
        shutil.rmtree(folder / "first")

    node.settings["dir"] = moved
    node.start()
    wait_until(lambda: "copied, moved" in str(node.call("GET", "fare")), "a refusal that says why")
    cluster.run("recover", cluster.address, "--yes")
    assert cluster.call("GET", "fare") == "\0" * 20_000 + "12.50"
