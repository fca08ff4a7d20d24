"""What a node's folder gives it after a stop, a crash or a lost machine."""

import os
import re
import shutil
import tempfile
import time
from pathlib import Path

import pytest
from harness import wait_until
from harness.node import automatic_maxmemory

RELEASED = Path(__file__).parents[1] / "fixtures"


def write(cluster, count, size=100, name="key"):
    with cluster.primary().connect() as connection:
        replies = connection.pipeline(("SET", f"{name}{n}", str(n).ljust(size)) for n in range(count))
    assert set(replies) == {"OK"}


def folder_bytes(node):
    return sum(file.stat().st_size for file in node.dir.iterdir())


def test_a_restarted_replica_fetches_only_what_it_missed(make_cluster):
    cluster = make_cluster(shards=1)
    write(cluster, 5000, 2000)
    primary, replica, _ = cluster.copies()
    replica.kill()
    cluster.call("SET", "first", 1)
    write(cluster, 2000, 2000, "missed")
    replica.start()
    cluster.wait_healthy()
    cluster.wait_identical()
    primary.wait_logged("is catching up on the last")
    assert "full copy" not in primary.log()


@pytest.mark.parametrize("ack_after", ["disk", "memory"])
def test_compaction_bounds_the_folder_and_loses_nothing(make_cluster, ack_after):
    cluster = make_cluster(shards=1, compact_after="1mb", ack_after=ack_after)
    for _ in range(40):
        write(cluster, 500, 1000)
    for node in cluster.nodes:
        wait_until(lambda node=node: folder_bytes(node) < 6 << 20, f"{node} to compact 20 MB of log")
    digest = cluster.primary().call("QUORATE", "DIGEST")[1]
    cluster.kill()
    cluster.start()
    cluster.wait_healthy()
    assert cluster.primary().call("QUORATE", "DIGEST")[1] == digest
    cluster.wait_identical()


@pytest.mark.parametrize("role", ["primary", "replica"])
@pytest.mark.parametrize("ack_after", ["disk", "memory"])
def test_a_node_whose_disk_fills_steps_aside_and_returns(make_cluster, with_mount, role, ack_after):
    cluster = make_cluster(shards=1, start=False, ack_after=ack_after)
    for node in cluster.nodes:
        node.dir.mkdir()
        node.wrapper = with_mount(f"-t tmpfs -o size=32m disk {node.dir}")
    cluster.start()
    cluster.create(1, 2)
    node = cluster.copies()[role == "replica"]
    filler = Path(f"/proc/{node.pid}/root{node.dir}/filler")
    written = []

    def write_one():
        name = f"key{len(written)}"
        if len(written) < 200 and cluster.call("SET", name, name.ljust(100_000)) == "OK":
            written.append(name)

    if ack_after == "disk":
        write_one()  # The write that finds the primary's disk full is left in doubt.
    with pytest.raises(OSError, match="No space"):
        filler.write_bytes(bytes(32 << 20))
    wait_until(lambda: write_one() or node not in cluster.copies(), "the node to be left out")
    assert "disk" in {problem["kind"] for problem in node.admin("STATUS")["problems"]}
    wait_until(lambda: re.search("warning.*cannot write .* log.*No space", node.log()), "a warning")
    assert cluster.call("SET", "meanwhile", 1) == "OK"
    filler.unlink()
    cluster.wait_healthy()
    cluster.wait_identical()
    assert written and all(cluster.call("GET", name) == name.ljust(100_000) for name in written)


@pytest.fixture
def rings():
    with tempfile.TemporaryDirectory(dir="/dev/shm") as path:
        yield Path(path)


def test_rings_do_not_outlast_their_use(rings, make_cluster):
    cluster = make_cluster(shards=1, ring_folder=rings)
    for damaged in (False, True, False):
        node = cluster.replicas()[0]
        node.kill()
        for segment in node.dir.glob("log-*") if damaged else ():
            segment.unlink()
        node.start()
        cluster.wait_healthy()
        wait_until(lambda: len(list(rings.iterdir())) == 6, "one ring and one receipt for each node")
    cluster.stop()
    assert not list(rings.iterdir())


def test_nodes_that_cannot_see_each_others_folders_keep_their_rings(rings, make_cluster):
    cluster = make_cluster(shards=1, ring_folder=rings, ack_after="memory")
    assert cluster.call("SET", "hold", "12.50") == "OK"
    first, *others = cluster.nodes
    cluster.kill()
    left = set(rings.iterdir())
    for node in others:
        node.dir.rename(f"{node.dir}.hidden")
    first.start()
    assert len(left & set(rings.iterdir())) >= 2
    for node in others:
        os.rename(f"{node.dir}.hidden", node.dir)
    cluster.start(others)
    assert cluster.call("GET", "hold") == "12.50"


@pytest.mark.parametrize("rules", ["disk", "memory", "disk memory", "memory disk"])
def test_deleted_folders_leave_nothing_readable_in_shared_memory(rules, rings, make_cluster):
    first, *later = rules.split()
    cluster = make_cluster(shards=1, ring_folder=rings, ack_after=first)

    def readable():
        return [ring.name for ring in rings.iterdir() if b"passport" in ring.read_bytes()]

    for rule in [first, *later]:
        for node in cluster.nodes:
            assert node.call("CONFIG", "SET", "ack-after", rule) == "OK"
        wait_until(lambda rule=rule: cluster.status()["shards"][0]["ack_after"] == rule, "the rule to hold")
        for number in range(10):
            assert cluster.call("SET", f"passport:{number}", "passport") == "OK"
            assert not readable()
    cluster.kill()
    assert not readable()
    left = [ring for ring in rings.iterdir() if ring.stat().st_size > 1 << 20]
    assert len(left) == 3
    for node in cluster.nodes:
        shutil.rmtree(node.dir)

    make_cluster(shards=1, replicas=0, ring_folder=rings)
    if rules.endswith("disk"):
        assert not any(ring.exists() for ring in left)
    else:  # The folders may only have been moved, and then these have acknowledged writes.
        assert all(ring.stat().st_blocks * 512 <= 32 << 10 for ring in left)


def test_a_ring_folder_that_would_outlive_a_power_cut_is_refused(make_cluster):
    with tempfile.TemporaryDirectory(dir="/var/tmp") as on_disk:
        (node, *_) = make_cluster(shards=1, start=False, ring_folder=on_disk).nodes
        node.start(wait=False)
        assert node.wait_down(timeout=20) != 0
    assert "ring-folder must be on tmpfs" in node.log()


def test_nodes_on_one_machine_divide_its_memory(make_cluster):
    cluster = make_cluster(shards=1)
    assert 0 < sum(int(node.info()["maxmemory"]) for node in cluster.nodes) <= 3 * automatic_maxmemory(3)
    assert cluster.nodes[0].call("CONFIG", "SET", "maxmemory", "1gb") == "OK"
    cluster.add_node()
    cluster.wait_healthy()
    wait_until(lambda: int(cluster.nodes[1].info()["maxmemory"]) <= automatic_maxmemory(4), "a fourth share")
    assert int(cluster.nodes[0].info()["maxmemory"]) == 1 << 30


def test_by_default_a_cluster_comes_back_from_a_power_cut_by_itself(make_cluster):
    cluster = make_cluster(shards=1)
    assert cluster.call("SET", "hold", "12.50") == "OK"
    for node in cluster.nodes:
        node.pause()
    cluster.kill()
    for node in cluster.nodes:
        node.drop_shared_memory()
    cluster.start()
    assert cluster.call("GET", "hold", timeout=30) == "12.50"


def test_a_write_that_waitaof_covers_survives_recovery(make_cluster):
    cluster = make_cluster(shards=1, ack_after="memory")
    with cluster.primary().connect() as connection:
        assert connection.pipeline([("SET", "hold", "12.50"), ("WAITAOF", 1, 2, 0)]) == ["OK", [1, 2]]
    cluster.kill()
    for node in cluster.nodes:
        node.drop_shared_memory()
    cluster.start()
    wait_until(
        lambda: "quorate recover" in str(cluster.nodes[0].call("GET", "hold")), "a refusal that says why"
    )
    cluster.run("recover", cluster.address, "--yes")
    cluster.wait_healthy()
    assert cluster.call("GET", "hold") == "12.50"


def test_opens_the_folders_of_format_1(make_cluster):
    cluster = make_cluster(shards=1, start=False)
    for node, saved in zip(cluster.nodes, sorted((RELEASED / "format-1").glob("node-*")), strict=True):
        shutil.copytree(saved, node.dir)
    cluster.start()
    cluster.wait_healthy()
    for line in (RELEASED / "format-1" / "answers.txt").read_text().splitlines():
        command, answer = line.split(" -> ")
        assert repr(cluster.call(*command.split())) == answer, command
    cluster.wait_identical()


def test_a_paused_replica_is_evicted_and_returns_with_no_snapshot(make_cluster):
    cluster = make_cluster(shards=1)
    write(cluster, 5000, 2000)
    primary, replica, _ = cluster.copies()
    replica.pause()
    wait_until(lambda: replica not in cluster.copies(), "an eviction")
    write(cluster, 2000, 2000, "missed")
    replica.resume()
    cluster.wait_healthy()
    cluster.wait_identical()
    assert "full copy" not in primary.log()


def test_two_older_synced_folders_do_not_bring_old_data_back(make_cluster, folder):
    cluster = make_cluster(shards=5)
    key, (*rolled_back, intact) = cluster.key(0), cluster.copies(0)
    cluster.call("SET", key, "old")
    for node in rolled_back:
        shutil.copytree(node.dir, folder / f"saved-{node.port}")
    cluster.call("SET", key, "new")
    cluster.kill([*rolled_back, intact])
    for node in rolled_back:
        shutil.rmtree(node.dir)
        (folder / f"saved-{node.port}").rename(node.dir)
    cluster.start(rolled_back)
    wait_until(lambda: "can prove" in str(rolled_back[0].call("GET", key)), "a refusal")
    intact.start()
    assert cluster.call("GET", key) == "new"


def fill_hash(connection, name, fields):
    for first in range(0, fields, 1000):
        connection.call("HSET", name, *(word for n in range(first, first + 1000) for word in (n, "x" * 100)))


@pytest.mark.parametrize(
    ("command", "fields"),
    [
        ("RENAME {} {}", 200_000),
        ("COPY {} {} REPLACE", 10_000),
        pytest.param("COPY {} {} REPLACE", 200_000, marks=pytest.mark.slow),
    ],
)
def test_a_snapshot_ends_while_a_large_value_changes_keys(make_cluster, command, fields):
    cluster = make_cluster(shards=1, replicas=0)
    node, names = cluster.primary(), ["{a}0", "{a}1"]
    with node.connect() as connection:
        fill_hash(connection, names[0], fields)
        assert connection.call("BGSAVE")
        deadline = time.monotonic() + 60
        while not (node.dir / "snapshot").exists():
            assert time.monotonic() < deadline, "the snapshot does not end"
            assert connection.call(*command.format(*names).split())
            names.reverse()
        digest = connection.call("QUORATE", "DIGEST")[1]
    cluster.stop()
    cluster.start()
    assert cluster.call("HLEN", names[0]) == fields and node.call("QUORATE", "DIGEST")[1] == digest


def test_a_node_id_that_cannot_be_read_is_not_replaced(make_cluster):
    (node, *_) = make_cluster(shards=1, start=False).nodes
    node.dir.mkdir()
    (node.dir / "node-id").symlink_to("/proc/self/mem")  # Reading its first page gives EIO.
    node.start(wait=False)
    assert node.wait_down(timeout=20) != 0
    assert f"reading {node.dir}/node-id: Input/output error" in node.log()
