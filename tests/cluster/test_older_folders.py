"""Folders that are put back from older copies, the voters' too."""

import re
import shutil
import time

import pytest
from harness import Error, wait_until
from test_sealed_folders import assert_refused

SHARDS = range(3)


def copy_folders(nodes):
    return {node: shutil.copytree(node.dir, f"{node.dir}-copy") for node in nodes}


def put_back(copies):
    for node, copy in copies.items():
        shutil.rmtree(node.dir)
        shutil.copytree(copy, node.dir)


def set_all(cluster, keys, value):
    for key in keys:
        assert cluster.call("SET", key, value) == "OK"


def assert_silent(nodes, keys):
    """For longer than such nodes once took to renew their roll and take over."""
    end = time.monotonic() + 1.5
    while time.monotonic() < end:
        for node in nodes:
            assert all(isinstance(node.call("GET", key), Error) for key in keys)
        time.sleep(0.05)


def problems(node, kind):
    return [problem for problem in node.admin("STATUS")["problems"] if problem["kind"] == kind]


@pytest.mark.parametrize(
    ("ack_after", "hand_over", "reboot"),
    [("disk", True, False), ("disk", False, True), ("memory", False, False)],
)
def test_the_primaries_older_folders_neither_answer_nor_overwrite(make_cluster, ack_after, hand_over, reboot):
    cluster = make_cluster(ack_after=ack_after, hold_time="10ms")
    keys = [cluster.key(shard) for shard in SHARDS]
    set_all(cluster, keys, "old")
    older = [cluster.primary(shard) for shard in SHARDS]
    cluster.stop()
    copies = copy_folders(older)
    cluster.start()
    cluster.wait_healthy()
    for shard in SHARDS if hand_over else []:
        next(node for node in cluster.replicas(shard) if node not in older).admin("FAILOVER")
    set_all(cluster, keys, "new")
    cluster.kill()
    for node in cluster.nodes if reboot else []:
        node.drop_shared_memory()
    put_back(copies)

    for _ in range(2):
        cluster.kill(older)
        cluster.start(older)
        assert_silent(older, keys)
    cluster.start([node for node in cluster.nodes if node not in older])
    cluster.wait_healthy()
    assert [cluster.call("GET", key) for key in keys] == ["new"] * 3
    cluster.wait_identical()
    assert not problems(older[0], "overruled")


@pytest.mark.parametrize(("replicas", "ack_after"), [(2, "memory"), (0, "memory"), (0, "disk")])
def test_a_clean_stop_of_every_node_needs_no_operator(make_cluster, replicas, ack_after):
    cluster = make_cluster(replicas=replicas, ack_after=ack_after)
    keys = [cluster.key(shard) for shard in SHARDS]
    set_all(cluster, keys, "kept")
    cluster.stop()
    cluster.start()
    assert [cluster.call("GET", key) for key in keys] == ["kept"] * 3


@pytest.mark.parametrize("without_silent", ["yes", "no"])
def test_a_kill_of_every_node_is_like_a_power_cut_if_a_replica_is_lost(make_cluster, without_silent):
    """The hosts hold just what they would if their disks had run elsewhere, and were then put back."""
    cluster = make_cluster(restart_without_silent=without_silent, restart_wait="1s", hold_time="10ms")
    keys = [cluster.key(shard) for shard in SHARDS]
    set_all(cluster, keys, "kept")
    lost = [cluster.replicas(shard)[0] for shard in SHARDS]
    for node in cluster.nodes:  # So that none lives to drop another.
        node.pause()
    cluster.kill()
    back = [node for node in cluster.nodes if node not in lost]
    cluster.start(back)
    if without_silent == "no":
        assert_refused(back, keys, "whose log may be later")
        cluster.start(lost)
    assert [cluster.call("GET", key) for key in keys] == ["kept"] * 3


def go_back_to_before_the_spare(cluster):
    """Nothing in the older folders knows of the spare's part, and it has since been given the only write."""
    older = cluster.copies(0)
    (spare,) = (node for node in cluster.nodes if node not in older)
    set_all(cluster, ["key"], "old")
    cluster.stop()
    copies = copy_folders(cluster.nodes)
    del copies[spare]
    cluster.start()
    cluster.wait_healthy()
    cluster.replicas(0)[0].kill()
    wait_until(lambda: spare in cluster.copies(0), "the spare to be in sync")
    set_all(cluster, ["key"], "new")
    time.sleep(1)  # An idle copy logs its commit mark after a tenth of that, and shows no sign of it.
    cluster.kill()
    for node in older:  # Receipts would give the folders away, and they would wait for the spare.
        node.drop_shared_memory()
    put_back(copies)
    for node in older:  # So would seals.
        node.unseal()

    cluster.start(older)
    return older, spare


def test_older_folders_wait_for_a_spare_that_may_have_joined(make_cluster):
    cluster = make_cluster(shards=1, spares=1, restart_wait="100ms", hold_time="10ms")
    older, spare = go_back_to_before_the_spare(cluster)
    wait_until(lambda: f"start {spare.id[:8]}" in str(older[0].admin("STATUS")), "the spare to be named")
    assert_silent(older, ["key"])
    spare.start()
    assert cluster.call("GET", "key") == "new"


def test_a_copy_that_outlived_every_older_folder_is_set_aside(make_cluster):
    cluster = make_cluster(shards=1, spares=1, restart_without_silent="yes", hold_time="10ms")
    older, spare = go_back_to_before_the_spare(cluster)
    assert cluster.call("SET", "key", "other", "GET") == "old"
    spare.start()
    for node in cluster.nodes:
        wait_until(lambda node=node: "went on from older" in node.call("GET", "key"), "the shard to stop")
    wait_until(
        lambda: "has a primary again" in cluster.run("recover", spare.address, "--yes", check=False).stdout
    )
    wait_until(lambda: problems(older[0], "overruled"), "the alarm")
    cluster.wait_healthy()

    # Either history may prevail, and the other is kept.
    values = {cluster.call("GET", "key")}
    backup = re.search(r"backup (/.*)", problems(older[0], "overruled")[0]["text"])[1]
    cluster.run("restore", cluster.address, backup, "--replace", "--yes")
    assert values | {cluster.call("GET", "key")} == {"other", "new"}
