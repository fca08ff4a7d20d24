"""reshard and drain report only what has happened."""

import os
import subprocess
import time

import pytest
from harness import wait_until
from harness.connection import key_slot
from harness.network import cut, in_group, private_network
from moments import Following


def spare_of(cluster):
    return next(cluster.node(node["id"]) for node in cluster.status()["nodes"] if node["role"] == "spare")


def test_a_resharding_is_taken_back_before_its_first_move(make_cluster):
    cluster = make_cluster(shards=3, replicas=0, spares=1, node_timeout="60s")
    asked, spare = cluster.primary(), spare_of(cluster)
    spare.pause()
    assert asked.admin("RESHARD", shards=4, confirm=True)["started"]
    spare.kill()
    cluster.run("reshard", asked.address, "--shards", 3, "--yes")
    status = asked.admin("STATUS")
    assert status["reshard"] is None and len(status["shards"]) == 3


def test_reshard_takes_no_word_from_a_node_that_is_cut_off(make_cluster):
    with private_network():
        cluster = make_cluster(shards=3, replicas=0, spares=1, start=False)
        for node in cluster.nodes:
            node.wrapper = in_group(node.port)
        cluster.start()
        cluster.create(3, 0)
        away = spare_of(cluster)
        rest = [node for node in cluster.nodes if node is not away]
        cut([away], rest)
        cluster.run("reshard", rest[0].address, "--shards", 2, "--yes")
        cluster.run("reshard", away.address, "--shards", 3, "--yes")
        wait_until(lambda: all(len(node.admin("STATUS")["shards"]) == 3 for node in rest), "three shards", 20)


def test_an_emptied_shard_does_not_retire_once_it_is_wanted_again(make_cluster, folder):
    cluster = make_cluster(shards=3, replicas=0, node_timeout="60s", start=False)
    for digit, node in zip("321", cluster.nodes):  # The voter with the lowest id is the rebalancer.
        node.dir.mkdir()
        (node.dir / "node-id").write_text(digit * 40 + "\n")
    cluster.start()
    cluster.create(3, 0)
    emptied = cluster.primary(2)
    with Following(cluster, folder / "backup") as backup:  # A followed shard retires 10 s late.
        backup.wait_saved()
        assert emptied.admin("RESHARD", shards=2, confirm=True)["started"]
        wait_until(lambda: emptied.admin("STATUS")["shards"][2]["slots"] == [], "the shard to be emptied")
        time.sleep(1)  # For the order to retire.
        rebalancer = cluster.node(emptied.admin("STATUS")["roll"]["seats"][0])
        rebalancer.pause()
        assert emptied.admin("RESHARD", shards=3, confirm=True)["started"]
        time.sleep(11)
        rebalancer.resume()
        wait_until(lambda: emptied.admin("STATUS")["reshard"] is None, "the resharding to end")
    assert [bool(shard["slots"]) for shard in emptied.admin("STATUS")["shards"]] == [True] * 3


@pytest.mark.slow
def test_slots_stop_moving_to_a_shard_that_has_lost_a_copy(make_cluster):
    cluster = make_cluster(shards=3, replicas=1, spares=2)
    value, asked = os.urandom(3000), cluster.primary(0)
    for shard in range(3):
        ((first, last),) = cluster.shard(shard)["slots"]
        writes = [("SET", key, value) for key in range(20_000) if first <= key_slot(key) <= last]
        with cluster.primary(shard).connect() as client:
            for start in range(0, len(writes), 100):
                assert set(client.pipeline(writes[start : start + 100])) == {"OK"}

    def new_shard():
        return next((shard for shard in asked.admin("STATUS")["shards"] if shard["shard"] == 3), {})

    command = [cluster.program, "reshard", asked.address, "--shards", "4", "--yes"]
    with subprocess.Popen(command) as reshard:
        try:
            wait_until(lambda: new_shard().get("slot_count"), "the first range")
            replica = cluster.node(new_shard()["in_sync"][1])
            replica.kill()
            wait_until(lambda: len(new_shard()["in_sync"]) == 1, "it to be dropped")
            before = new_shard()["slot_count"]
            with pytest.raises(subprocess.TimeoutExpired):
                reshard.wait(25)
            assert new_shard()["slot_count"] - before <= 1024  # The ranges that have begun still end.
            replica.start()
            assert reshard.wait(120) == 0
        finally:
            reshard.kill()


def test_no_plan_is_made_for_a_shard_that_cannot_be_measured(make_cluster):
    cluster = make_cluster(shards=3, replicas=0, ack_after="memory")
    asked, target = cluster.primary(1), cluster.primary(0)
    target.kill()
    target.drop_shared_memory()
    target.start()
    wait_until(lambda: [node["role"] for node in asked.admin("STATUS")["nodes"]].count("primary") == 2)
    done = cluster.run("reshard", asked.address, "--shards", 1, "--plan", check=False)
    assert done.returncode == 1 and "shard 0 has no primary" in done.stderr


def test_a_plan_does_not_wait_for_a_file_of_settings(make_cluster, folder):
    users = folder / "users"
    users.write_text("user default on nopass ~* &* +@all")
    cluster = make_cluster(shards=1, replicas=0, acl_file=users)
    users.unlink()
    os.mkfifo(users)
    with cluster.primary().connect() as loader:
        loader.send(("ACL", "LOAD"))
        with users.open("w"):  # This returns once the node is reading.
            cluster.run("reshard", cluster.address, "--plan", timeout=30)


def test_a_drain_that_has_begun_is_not_called_refused(make_cluster):
    cluster = make_cluster(shards=2)
    cluster.run("drain", cluster.address, "--rack", "rack-1")
    asked, lost = cluster.copies(0)
    lost.kill()
    wait_until(lambda: any(node["failed"] for node in asked.admin("STATUS")["nodes"]))
    drained = asked.admin("DRAIN", rack="rack-1")["nodes"]
    assert set(drained) == {node.id for node in cluster.rack("rack-1")}
