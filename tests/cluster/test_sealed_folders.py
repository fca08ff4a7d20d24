"""Folders that prove themselves after a power cut, and copies of folders that cannot."""

import os
import shutil
import signal
import subprocess
import time

import pytest
from harness import Error, wait_until

SHARDS = range(3)


def set_all(cluster, keys, value):
    assert [cluster.call("SET", key, value) for key in keys] == ["OK"] * len(keys)


def cut_power(cluster):
    cluster.kill()
    for node in cluster.nodes:
        node.drop_shared_memory()


def wait_for_beats(cluster):
    """Until every node has sealed its folder and kept the others' beats, after which no seal changes."""

    def seals():
        return [side.read_bytes() for node in cluster.nodes for side in sorted(node.dir.glob("seal.*"))]

    def at_rest():
        before = seals()
        time.sleep(1.2)
        return len(before) == 2 * len(cluster.nodes) and seals() == before

    wait_until(at_rest, "the beats to end")


def assert_refused(nodes, keys, why):
    """Every shard comes to say why it is down, and none answers meanwhile or soon after."""

    def refusals():
        replies = [[node.call("GET", key) for node in nodes] for key in keys]
        assert all(isinstance(reply, Error) for row in replies for reply in row), replies
        return all(any(why in str(reply) for reply in row) for row in replies)

    wait_until(refusals, f"refusals that say '{why}'")
    time.sleep(1)
    assert refusals()


PUT_BACK = {
    "in place of the folder": 'rm -r "$2" && cp -a "$1" "$2"',
    "over the folder": 'cp -a "$1"/. "$2"',
    "from an archive": 'tar -C "$1" -c . | tar -C "$2" -x',
}


@pytest.mark.parametrize("way", PUT_BACK)
def test_a_cluster_on_older_copies_of_its_folders_serves_nothing(make_cluster, way):
    cluster = make_cluster(restart_wait="100ms", hold_time="10ms")
    keys = [cluster.key(shard) for shard in SHARDS]
    set_all(cluster, keys, "old")
    cluster.stop()
    copies = [shutil.copytree(node.dir, f"{node.dir}-copy") for node in cluster.nodes]
    cluster.start()
    cluster.wait_healthy()
    set_all(cluster, keys, "new")
    cluster.stop()
    for node, copy in zip(cluster.nodes, copies, strict=True):
        subprocess.run(["sh", "-c", PUT_BACK[way], "-", copy, node.dir], check=True)

    for _ in range(2):  # The second run finds seals that match, and the first one's verdict in them.
        cluster.start()
        assert_refused(cluster.nodes, keys, "quorate recover")
        cluster.stop()


def test_a_folder_whose_files_are_the_sealed_ones_is_exposed_by_a_later_beat(make_cluster):
    """The original is only renamed while a copy runs, so it is what a snapshot of the disk would give."""
    cluster = make_cluster(shards=5, replicas=0, restart_wait="100ms", hold_time="10ms")
    node, key = cluster.primary(0), cluster.key(0)
    set_all(cluster, [key], "old")
    wait_for_beats(cluster)
    node.kill()
    original = node.dir.rename(f"{node.dir}-original")
    shutil.copytree(original, node.dir)
    node.start()
    set_all(cluster, [key], "new")  # Its ring and the running voters prove the copy.
    wait_for_beats(cluster)
    node.kill()
    node.wipe()
    original.rename(node.dir)

    node.start()
    assert_refused([node], [key], "come back from older folders")
    node.wait_logged("has had beat")


@pytest.mark.parametrize("ack_after", ["disk", "memory"])
def test_a_stopped_cluster_moves_to_new_disks_with_one_command(make_cluster, ack_after):
    cluster = make_cluster(ack_after=ack_after, hold_time="10ms")
    keys = [cluster.key(shard, number) for shard in SHARDS for number in range(20)]
    set_all(cluster, keys, "kept")
    cluster.stop()
    for node in cluster.nodes:
        old = node.dir.rename(f"{node.dir}-old")
        shutil.copytree(old, node.dir)
        shutil.rmtree(old)
    cluster.start()
    assert_refused(cluster.nodes, keys[::20], "copied, moved or put back")

    assert cluster.run("recover", cluster.address, "--yes").stdout.count("At risk: nothing") == 3
    cluster.wait_healthy()
    assert {cluster.call("GET", key) for key in keys} == {"kept"}
    cluster.stop()
    cluster.start()
    cluster.wait_healthy()
    assert not [path for node in cluster.nodes for path in node.dir.glob("overruled*")]


@pytest.mark.parametrize("owner_changes", [False, True])
def test_a_site_comes_back_from_a_power_cut_without_a_rack(make_cluster, owner_changes):
    cluster = make_cluster(restart_wait="1s", restart_without_silent="yes")
    keys = [cluster.key(shard) for shard in SHARDS]
    wait_for_beats(cluster)
    set_all(cluster, keys, "kept")
    lost = cluster.rack(cluster.primary(0).rack)
    cut_power(cluster)
    for node in cluster.nodes if owner_changes else []:
        subprocess.run(["chown", "-R", f"{os.getuid()}:{os.getgid()}", node.dir], check=True)

    cluster.start([node for node in cluster.nodes if node not in lost])
    assert [cluster.call("SET", key, "later", "GET", timeout=20) for key in keys] == ["kept"] * 3
    cluster.start(lost)
    cluster.wait_healthy()
    cluster.wait_identical()
    assert not any("may be an older one" in node.log() for node in cluster.nodes)


def test_by_default_a_shard_waits_for_its_silent_copy_or_an_operator(make_cluster):
    cluster = make_cluster(shards=1, restart_wait="100ms", hold_time="10ms")
    set_all(cluster, ["key"], "kept")
    wait_for_beats(cluster)
    silent, *others = cluster.copies()
    roll = cluster.status()["roll"]["number"]
    for node in cluster.nodes:  # So that none lives to drop another.
        node.pause()
    cut_power(cluster)
    cluster.start(others)
    wait_until(
        lambda: others[0].admin("STATUS")["roll"]["number"] > roll, "the voters to trust their folders"
    )
    assert_refused(others, ["key"], f"write; start {silent.id[:8]}")
    assert "nothing, unless" in cluster.run("recover", cluster.address, "--yes", *cluster.gone()).stdout
    assert cluster.call("GET", "key") == "kept"


def test_copies_of_running_nodes_that_are_written_over_their_folders_serve_nothing(make_cluster):
    cluster = make_cluster(shards=1, restart_wait="100ms", hold_time="10ms")
    set_all(cluster, ["key"], "old")
    wait_for_beats(cluster)
    for node in cluster.nodes:
        shutil.copytree(node.dir, f"{node.dir}-copy")
    set_all(cluster, ["key"], "new")
    wait_for_beats(cluster)
    cut_power(cluster)
    for node in cluster.nodes:
        shutil.copytree(f"{node.dir}-copy", node.dir, dirs_exist_ok=True)
    cluster.start()
    assert_refused(cluster.nodes, ["key"], "quorate recover")


def test_a_node_that_stops_at_once_gives_a_last_beat(make_cluster):
    cluster = make_cluster(shards=1, node_timeout="5s", evict_after="30s")
    primary, stopping, keeper = cluster.copies()
    wait_for_beats(cluster)
    primary.pause()  # So that the stop changes no record, which would bring other beats.
    before = [side.read_bytes() for side in sorted(keeper.dir.glob("seal.*"))]
    stopping.signal(signal.SIGINT)
    wait_until(
        lambda: [side.read_bytes() for side in sorted(keeper.dir.glob("seal.*"))] != before,
        "a beat",
        timeout=2,
    )


@pytest.mark.parametrize("owner_changes", [False, True])
def test_a_single_node_comes_back_from_a_power_cut(make_cluster, owner_changes):
    cluster = make_cluster(shards=1, replicas=0)
    for value in ("first", "second"):
        wait_for_beats(cluster)
        set_all(cluster, ["key"], value)
        cut_power(cluster)
        if owner_changes:
            subprocess.run(["chown", "-R", f"{os.getuid()}:{os.getgid()}", cluster.nodes[0].dir], check=True)
        cluster.start()
        assert cluster.call("GET", "key", timeout=10) == value
    assert len(list(cluster.nodes[0].dir.glob("stamp-*"))) <= 2


def test_a_single_node_that_is_overwritten_without_its_times_serves_nothing(make_cluster):
    cluster = make_cluster(shards=1, replicas=0, hold_time="10ms")
    (node,) = cluster.nodes
    set_all(cluster, ["key"], "old")
    wait_for_beats(cluster)
    copy = shutil.copytree(node.dir, f"{node.dir}-copy")
    set_all(cluster, ["key"], "new")
    wait_for_beats(cluster)
    cut_power(cluster)
    for name in set(os.listdir(node.dir)) - set(os.listdir(copy)):
        (node.dir / name).unlink()
    subprocess.run(["cp", "-r", f"{copy}/.", node.dir], check=True)
    node.start()
    assert_refused([node], ["key"], "quorate recover")


@pytest.mark.parametrize("torn", [True, False])
def test_an_only_copy_whose_log_ends_badly_waits_for_an_operator(make_cluster, torn):
    cluster = make_cluster(shards=1, replicas=0, hold_time="10ms")
    (node,) = cluster.nodes
    set_all(cluster, ["key"], "acknowledged")
    wait_for_beats(cluster)
    wait_for_beats(cluster)
    cut_power(cluster)
    (log,) = (path for path in node.dir.glob("log*") if b"acknowledged" in path.read_bytes())
    held, page = log.read_bytes(), 4096
    with log.open("r+b") as file:
        file.seek(-(-len(held.rstrip(b"\0")) // page) * page if torn else held.index(b"acknowledged"))
        file.write(b"torn" * 128 if torn else b"?")
    node.start()
    assert_refused([node], ["key"], "see quorate recover" if torn else "its only log is damaged")
    assert "from older folders" not in cluster.run("recover", node.address, "--yes").stdout
    assert cluster.call("GET", "key") == ("acknowledged" if torn else None)


def test_a_folder_that_was_copied_before_its_first_beat_is_known_as_a_copy(make_cluster):
    cluster = make_cluster(shards=1, replicas=0)
    (node,) = cluster.nodes
    node.restart(empty=True)
    node.kill()
    original = node.dir.rename(node.dir.with_name("original"))
    shutil.copytree(original, node.dir)
    node.start()
    wait_until(lambda: "copied, moved or put back" in node.log(), "the node to doubt its folder")
    cluster.create(1, 0)
    set_all(cluster, ["key"], "kept")


def test_receipts_do_not_vouch_for_snapshots_that_return_to_their_hosts(make_cluster):
    """Two folders are only renamed while copies of them run, so they are what snapshots would give."""
    cluster = make_cluster(shards=1, restart_wait="100ms", hold_time="10ms")
    set_all(cluster, ["key"], "old")
    wait_for_beats(cluster)
    *older, intact = cluster.copies()
    for node in cluster.nodes:  # So that none lives to drop another.
        node.pause()
    cluster.kill()
    first_hosts = shutil.move(cluster.ring_folder, f"{cluster.ring_folder}-first")
    snapshots = [node.dir.rename(f"{node.dir}-snapshot") for node in older]
    for node, snapshot in zip(older, snapshots, strict=True):
        shutil.copytree(snapshot, node.dir)
    cluster.start()
    set_all(cluster, ["key"], "new")
    cluster.wait_healthy()
    cluster.kill()

    for node, snapshot in zip(older, snapshots, strict=True):
        shutil.rmtree(node.dir)
        snapshot.rename(node.dir)
    shutil.rmtree(cluster.ring_folder)
    shutil.move(first_hosts, cluster.ring_folder)
    cluster.start(older)
    assert_refused(older, ["key"], f"write; start {intact.id[:8]}")


@pytest.mark.parametrize("restarted", ["primary", "replica"])
def test_a_copy_that_runs_on_needs_no_dead_node_when_the_third_is_killed(make_cluster, restarted):
    cluster = make_cluster(shards=1)
    set_all(cluster, ["key"], "kept")
    primary, replica, dead = cluster.copies()
    dead.kill()
    wait_until(lambda: dead not in cluster.copies(), "the dead node to be dropped")
    set_all(cluster, ["other"], "kept")
    (primary if restarted == "primary" else replica).restart()
    wait_until(
        lambda: primary.call("SET", "other", 1) == "OK" or replica.call("SET", "other", 1) == "OK",
        "a write",
        timeout=15,
    )
    assert cluster.call("GET", "key") == "kept"


@pytest.mark.parametrize("starts_first", [False, True])
def test_snapshots_are_served_only_until_a_node_that_they_never_knew_starts(make_cluster, starts_first):
    """As docs/durability.md says. The folders are only renamed while copies run, so they stand for snapshots."""
    cluster = make_cluster(shards=1, hold_time="10ms")
    set_all(cluster, ["key"], "old")
    older = cluster.copies()
    cluster.stop()
    snapshots = [node.dir.rename(f"{node.dir}-snapshot") for node in older]
    for node, snapshot in zip(older, snapshots, strict=True):
        shutil.copytree(snapshot, node.dir)
    cluster.start()
    assert_refused(older, ["key"], "copied, moved or put back")
    cluster.run("recover", cluster.address, "--yes")
    cluster.wait_healthy()
    newcomer = cluster.add_node("new")
    cluster.replicas()[-1].kill()
    wait_until(lambda: newcomer in cluster.copies(), "the new node to be in sync")
    set_all(cluster, ["key"], "new")
    wait_for_beats(cluster)
    cut_power(cluster)
    for node, snapshot in zip(older, snapshots, strict=True):
        shutil.rmtree(node.dir)
        snapshot.rename(node.dir)

    if starts_first:
        newcomer.start()
        cluster.start(older)
        deadline = time.time() + 3
        while time.time() < deadline:
            assert "old" not in [node.call("GET", "key") for node in cluster.nodes]
    else:
        cluster.start(older)
        wait_until(lambda: "old" in [node.call("GET", "key") for node in older], "the older value")
        newcomer.start()
        wait_until(
            lambda: all("quorate recover" in node.call("GET", "key") for node in older),
            "the shard to stop",
        )
