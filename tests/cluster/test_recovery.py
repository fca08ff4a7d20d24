"""quorate recover with several dead shards, and the data that it overrules."""

import json
import re
import shutil

import pytest
from harness import Error, wait_until


def dead_shards(node):
    return [shard["shard"] for shard in (node.admin("RECOVER") or {}).get("shards", [])]


def problems(node, kind):
    return [problem for problem in node.admin("STATUS")["problems"] if problem["kind"] == kind]


@pytest.fixture
def disaster(make_cluster):
    """Of five shards, the first has lost its folders, and the second's nodes are only stopped."""
    cluster = make_cluster(shards=5, replicas=1, spares=2)
    keys = [cluster.key(shard) for shard in range(2)]
    for key in keys:
        assert cluster.call("SET", key, "acknowledged") == "OK"
    wiped, stopped, witness = cluster.copies(0), cluster.copies(1), cluster.primary(4)
    cluster.kill(wiped + stopped)
    for node in wiped:
        node.wipe()
        node.seeds = [witness.address]
    cluster.start(wiped)
    wait_until(lambda: dead_shards(witness) == [0, 1], "two dead shards")
    return cluster, keys, stopped, witness


def recover(cluster, witness, *options):
    """It is refused if the picture changes under it, as it does while the roll is renewed."""

    def attempt():
        done = cluster.run("recover", witness.address, "--yes", *cluster.gone(), *options, check=False)
        return "has a primary again" in done.stdout and done

    return wait_until(attempt, "a recovery")


@pytest.mark.parametrize("options", [[], ["--shard", 0]])
def test_a_shard_that_is_only_out_of_reach_is_left_alone(disaster, options):
    cluster, keys, stopped, witness = disaster
    done = recover(cluster, witness, *options)
    assert done.stdout.count("is gone") == 2
    assert (done.returncode, done.stdout.count("is out of reach")) == ((0, 0) if options else (1, 2))
    assert cluster.call("GET", keys[0]) is None
    assert isinstance(witness.call("GET", keys[1]), Error)

    cluster.start(stopped)
    assert cluster.call("GET", keys[1]) == "acknowledged"
    assert not problems(witness, "overruled")


def test_data_that_a_recovery_overrules_becomes_a_backup(disaster):
    cluster, keys, stopped, witness = disaster
    recover(cluster, witness, "--all")
    assert cluster.call("GET", keys[1]) is None
    assert cluster.call("SET", keys[0], "later") == "OK"
    cluster.start(stopped)
    found = wait_until(lambda: len(now := problems(witness, "overruled")) == 2 and now, "both nodes' backups")
    cluster.wait_healthy()

    backups = [re.search(r"backup (/.*)", problem["text"])[1] for problem in found]
    for backup in backups:  # The replica had perhaps only buffered the write.
        cluster.run("restore", witness.address, backup, "--replace", "--yes")
        assert [cluster.call("GETDEL", keys[1]), cluster.call("GET", keys[0])] == ["acknowledged", "later"]

    stopped[0].restart()
    wait_until(lambda: stopped[0].log().count("recovery overruled") == 2, "a reminder")
    for backup in backups:
        shutil.rmtree(backup)
    wait_until(lambda: not problems(witness, "overruled"), "the problem to end")
    assert not [path for node in cluster.nodes for path in node.dir.glob("overruled*")]


def test_overruled_data_stays_until_it_can_be_saved(disaster):
    cluster, keys, stopped, witness = disaster
    recover(cluster, witness, "--shard", 1)
    node = stopped[0]
    node.drop_shared_memory()
    spare_copy = shutil.copytree(node.dir, node.dir.with_name("copy"))
    node.start()
    name = wait_until(lambda: [path.parent.name for path in node.dir.glob("overruled*/manifest.json")])[0]
    node.kill()
    shutil.rmtree(node.dir)
    spare_copy.rename(node.dir)
    (node.dir / name).symlink_to("/nonexistent/folder")  # The first attempt fails, and removes this.

    node.start()
    wait_until(lambda: (node.dir / name / "manifest.json").exists(), "the second attempt")
    wait_until(lambda: "cannot save data that a recovery overruled" in node.log(), "the log's line")
    cluster.run("restore", witness.address, node.dir / name, "--replace", "--yes")
    assert cluster.call("GET", keys[1]) == "acknowledged"


def test_a_shard_that_does_not_exist_is_an_error(make_cluster):
    cluster = make_cluster(shards=1, replicas=0)
    assert "no shard 7" in cluster.run("recover", cluster.address, "--shard", 7, check=False).stderr


def test_a_recovery_that_only_confirms_an_earlier_take_over_says_so_at_once(make_cluster):
    cluster = make_cluster(shards=1, replicas=0)
    (node,) = cluster.nodes
    for number in range(3):
        node.restart()
        assert cluster.call("SET", "key", number) == "OK"
        node.kill()  # Its votes tell of the take-over, but most likely its saved map does not yet.
        node.drop_shared_memory()
        node.unseal()
        node.start()
        wait_until(lambda: dead_shards(node) == [0], "a dead shard")
        done = cluster.run("recover", node.address, "--yes", "--timeout", 20, check=False)
        assert "not finished" not in done.stderr
        if done.returncode != 0:
            recover(cluster, node)
        assert cluster.call("GET", "key") == str(number)


def test_a_copy_that_two_recoveries_overrule_saves_the_slots_of_both(make_cluster):
    cluster = make_cluster(shards=5, replicas=0, spares=2)
    away, witness = cluster.primary(0), cluster.primary(1)
    assert cluster.call("SET", cluster.key(0), "acknowledged") == "OK"
    away.kill()
    wait_until(lambda: dead_shards(witness) == [0], "a dead shard")
    recover(cluster, witness, "--shard", 0)
    cluster.run("reshard", witness.address, "--shards", 4, "--yes")
    slots = cluster.shard(0)["slots"]
    wait_until(
        lambda: cluster.status()["roll"]["live"] == len(cluster.status()["roll"]["seats"]), "a whole roll"
    )
    cluster.primary(0).kill()
    wait_until(lambda: dead_shards(witness) == [0], "a dead shard")
    recover(cluster, witness, "--shard", 0)

    away.start()
    (manifest,) = wait_until(lambda: list(away.dir.glob("overruled*/manifest.json")), "a backup")
    assert json.loads(manifest.read_text())["shards"][0]["slots"] == ",".join(f"{a}-{b}" for a, b in slots)
