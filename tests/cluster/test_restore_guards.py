"""What a restore must leave alone."""

import contextlib
import os
import pty
import shutil

import pytest
from harness import QUORATE, Error, key_slot, quorate, wait_until
from harness.process import Process
from moments import Following


@contextlib.contextmanager
def waiting_for_its_yes(cluster, backup):
    """A restore that has made its checks. It gets its answer, and ends, after the block."""
    keyboard, terminal = pty.openpty()
    restore = Process(backup.with_name("restore.log"))
    restore.spawn([QUORATE, "restore", cluster.address, str(backup), "--replace"], stdin=terminal)
    try:
        restore.wait_logged("Delete every key")
        yield restore
        os.write(keyboard, b"yes\n")
        restore.wait_down(120)
    finally:
        restore.kill()
        os.close(keyboard)
        os.close(terminal)


@pytest.mark.parametrize("followed", [False, True], ids=["plain", "following"])
def test_a_restore_holds_its_files_from_its_check_on(make_cluster, folder, followed):
    cluster, backup = make_cluster(shards=1, replicas=0), folder / "backup"
    assert cluster.call("SET", "hold", "saved") == "OK"
    if followed:
        with Following(cluster, backup) as following:
            following.wait_saved()
    else:
        cluster.run("backup", cluster.address, backup)
    assert cluster.call("SET", "hold", "later") == "OK"
    with waiting_for_its_yes(cluster, backup) as restore:
        shutil.rmtree(backup)
    assert restore.wait_down() == 0, restore.log()
    assert cluster.call("GET", "hold") == "saved"


def test_a_restore_leaves_a_read_only_cluster_alone(make_cluster, folder):
    cluster = make_cluster(shards=1, replicas=0)
    assert cluster.call("SET", "hold", "saved") == "OK"
    cluster.run("backup", cluster.address, folder / "backup")
    assert cluster.call("SET", "hold", "later") == cluster.call("CONFIG", "SET", "read-only", "yes") == "OK"
    done = quorate("restore", cluster.address, folder / "backup", "--replace", "--yes", check=False)
    assert done.returncode == 1 and "read-only" in done.stderr and "incomplete" not in done.stderr
    assert cluster.call("GET", "hold") == "later"


@pytest.mark.parametrize("command", ["GET", "INCR"])
def test_a_gateway_serves_the_slots_beside_those_of_a_restore(make_cluster, command):
    cluster = make_cluster(shards=1, replicas=0)
    node, gateway = cluster.primary(), cluster.add_gateway(hold_time=1)
    token = node.call("QUORATE", "IMPORT", "OPEN")[0]
    assert node.call("QUORATE", "IMPORT", "BEGIN", token, key_slot("withheld")) == "OK"
    with gateway.connect() as one, gateway.connect() as other:
        assert other.call("SET", "beside", 1) == "OK"
        for _ in range(2):  # The second meets a shard that has refused for the whole hold time.
            assert "restore has not ended" in one.call(command, "withheld")
        assert not isinstance(other.call(command, "beside"), Error)


def test_an_administrator_with_no_other_right_can_restore(make_cluster, folder):
    cluster = make_cluster(shards=1, replicas=0)
    node = cluster.nodes[0]
    assert node.call("SET", "k", "saved", "EX", 3600) == "OK"
    rights = ("+@admin", "+@connection", "+cluster", "+info", "+quorate")
    assert node.call("ACL", "SETUSER", "operator", "on", ">secret", *rights) == "OK"
    login = {"QUORATE_USER": "operator", "QUORATE_PASSWORD": "secret"}
    quorate("backup", node.address, folder / "backup", env=login)
    assert node.call("SET", "k", "later") == "OK"
    quorate("restore", node.address, folder / "backup", "--replace", "--yes", env=login)
    assert node.call("GET", "k") == "saved"


def test_the_restore_that_recover_names_spares_other_shards_after_a_resharding(make_cluster, folder):
    cluster = make_cluster(shards=2, replicas=0, spares=2)
    kept, lost = cluster.key(0), cluster.key(1)
    for value in "saved", "later":
        assert [cluster.call("SET", key, value) for key in (kept, lost)] == ["OK", "OK"]
        if value == "saved":
            cluster.run("backup", cluster.address, folder / "backup")
    cluster.primary(1).restart(empty=True)
    wait_until(lambda: "gone" in cluster.run("recover", cluster.address, input="no\n", check=False).stdout)
    said = cluster.run("recover", cluster.address, "--shard", 1, "--yes", *cluster.gone()).stdout
    advice = said.partition("To fill it: quorate ")[2].replace("FOLDER", str(folder / "backup")).split()
    assert advice[0] == "restore"
    cluster.run("reshard", cluster.address, "--shards", 1, "--yes")
    cluster.run(*advice, "--yes")
    assert [cluster.call("GET", key) for key in (kept, lost)] == ["later", "saved"]


def test_a_restore_ends_beside_a_move_that_waits_for_some_of_its_slots(make_cluster, folder):
    cluster = make_cluster(shards=2, replicas=0)
    keys = [cluster.key(shard) for shard in range(2)]
    assert [cluster.call("SET", key, "saved") for key in keys] == ["OK"] * 2
    cluster.run("backup", cluster.address, folder / "backup")
    first, second = cluster.primary(0), cluster.primary(1)
    token = second.call("QUORATE", "IMPORT", "OPEN")[0]
    some_of_each_move = ",".join(map(str, range(8192, 16384, 64)))
    assert second.call("QUORATE", "IMPORT", "BEGIN", token, some_of_each_move, "REPLACE") == "OK"
    first.admin("RESHARD", shards=1, confirm=True)
    wait_until(lambda: cluster.shard(1)["move"], "a move to begin")
    wait_until(lambda: "restore" in str(first.admin("STATUS")["problems"]), "a problem")

    cluster.run("restore", first.address, folder / "backup", "--replace", "--yes")
    wait_until(lambda: cluster.status()["reshard"] is None, "the resharding")
    assert [cluster.call("GET", key) for key in keys] == ["saved"] * 2


def test_a_gateways_scan_stops_before_the_slots_of_a_restore(make_cluster):
    cluster = make_cluster(shards=1, replicas=0)
    node, gateway = cluster.primary(), cluster.add_gateway(hold_time=1)
    before, withheld, after = sorted(("a", "b", "c"), key=key_slot)
    assert [node.call("SET", key, 1) for key in (before, after)] == ["OK"] * 2
    token = node.call("QUORATE", "IMPORT", "OPEN")[0]
    assert node.call("QUORATE", "IMPORT", "BEGIN", token, key_slot(withheld)) == "OK"
    cursor, keys = gateway.call("SCAN", 0)
    assert cursor != "0" and keys == [before]
    assert "restore has not ended" in gateway.call("SCAN", cursor)
    assert node.call("QUORATE", "IMPORT", "END", token, "") == "OK"
    assert gateway.call("SCAN", cursor) == ["0", [after]]


def test_a_restore_cannot_end_at_a_shard_that_was_recovered_meanwhile(make_cluster, folder):
    cluster = make_cluster(shards=3)
    key, primary, (early, other) = cluster.key(0), cluster.primary(0), cluster.replicas(0)
    assert cluster.call("SET", key, "saved") == "OK"
    cluster.run("backup", cluster.address, folder / "backup")
    token = primary.call("QUORATE", "IMPORT", "OPEN")[0]
    assert primary.call("QUORATE", "IMPORT", "BEGIN", token, key_slot(key), "REPLACE") == "OK"
    early.kill()
    wait_until(lambda: len(cluster.replicas(0)) == 1, "the replica to be dropped")
    assert primary.call("QUORATE", "IMPORT", "LOAD", token, "") == "OK"
    for node in primary, other:
        node.kill()
    for node in primary, other:
        node.wipe()
    for node in early, primary, other:
        node.start()
    wait_until(
        lambda: (
            cluster.run(
                "recover", early.address, "--shard", 0, "--yes", *cluster.gone(), check=False
            ).returncode
            == 0
        )
    )
    cluster.wait_healthy()
    assert "recovered" in cluster.primary(0).call("QUORATE", "IMPORT", "END", token, "")
    cluster.run("restore", cluster.address, folder / "backup", "--replace", "--yes")
    assert cluster.call("GET", key) == "saved"


@pytest.mark.slow
def test_a_restore_clears_a_recovered_mark_on_slots_that_have_left(make_cluster, folder):
    cluster = make_cluster(shards=2)
    primary, (early, _), other_shard = cluster.primary(0), cluster.replicas(0), cluster.primary(1)
    cluster.run("backup", cluster.address, folder / "backup")
    token = primary.call("QUORATE", "IMPORT", "OPEN")[0]
    assert primary.call("QUORATE", "IMPORT", "BEGIN", token, "0-8191") == "OK"
    early.kill()
    wait_until(lambda: early not in cluster.copies(0), "the replica to be dropped")
    assert wait_until(lambda: primary.call("QUORATE", "IMPORT", "END", token, "")) == "OK"
    for rack in early.rack, *(node.rack for node in cluster.copies(1)):
        cluster.add_node(rack)
    wait_until(lambda: len(cluster.copies(0)) == 3, "a new replica")
    wait_until(
        lambda: (
            cluster.run("reshard", other_shard.address, "--shards", 3, "--yes", check=False).returncode == 0
        )
    )
    lost = cluster.copies(0)
    for node in lost:
        node.kill()
    for node in lost:
        node.wipe()
    for node in early, *lost:
        node.start()

    def recovered():  # The lost nodes may have held most seats, and then the roll is recovered first.
        cluster.run("recover", early.address, "--yes", *cluster.gone(), check=False)
        return early.call("ROLE")[0] == "master" and "restore has not ended" in str(early.call("SCAN", 0))

    wait_until(recovered)
    cluster.wait_healthy()
    cluster.run("restore", cluster.address, folder / "backup", "--replace", "--yes")
    cursor = None
    while cursor != "0":  # The later pages are those of the slots that have left.
        cursor, keys = cluster.primary(0).call("SCAN", cursor or 0)
        assert keys == []


def test_a_recovery_ends_the_claim_of_a_restore_of_some_keys(make_cluster):
    cluster = make_cluster(shards=3, replicas=0)
    seed, lost = cluster.primary(0), cluster.primary(2)
    run = lost.call("QUORATE", "IMPORT", "OPEN")[2].encode(errors="surrogateescape")
    claim = "QUORATE", "IMPORT", "CLAIM", run, "16383", "hold:*"
    assert lost.call(*claim) == "OK"
    lost.restart(empty=True)
    wait_until(lambda: any(shard["choice"] for shard in (seed.admin("RECOVER") or {}).get("shards", [])))
    cluster.run("recover", seed.address, "--yes", *cluster.gone())
    wait_until(lambda: lost.call("SET", cluster.key(2), 1), "the recovered shard")
    assert "recovered" in lost.call(*claim)


def test_a_recovery_of_the_roll_ends_a_restores_claim(make_cluster):
    cluster = make_cluster(shards=1)
    primary, (survivor, other) = cluster.primary(), cluster.replicas()
    run = primary.call("QUORATE", "IMPORT", "OPEN")[2].encode(errors="surrogateescape")
    claim = "QUORATE", "IMPORT", "CLAIM", run, "0-16383"
    assert primary.call(*claim) == "OK"
    former = primary.admin("NODE")["cluster"]
    for node in survivor, primary, other:
        node.kill()
    for node in primary, other:
        node.wipe()
    cluster.start()

    def recovered():
        cluster.run("recover", survivor.address, "--yes", *cluster.gone(), check=False)
        return survivor.admin("NODE")["cluster"] != former

    wait_until(recovered)
    cluster.wait_healthy()
    assert "recovered" in cluster.primary().call(*claim)


def test_a_restore_that_is_held_up_by_its_files_yields_to_a_later_one(make_cluster, folder):
    cluster, backup = make_cluster(shards=1, replicas=0), folder / "backup"
    cluster.run("backup", cluster.address, backup)
    slow = shutil.copytree(backup, folder / "slow") / "manifest.json"
    slow.unlink()
    os.mkfifo(slow)
    restore = Process(folder / "restore.log")
    restore.spawn([QUORATE, "restore", cluster.address, str(slow.parent), "--replace", "--yes"])
    with slow.open("w") as manifest:
        cluster.run("restore", cluster.address, backup, "--replace", "--yes")
        assert cluster.call("SET", "hold", "acknowledged") == "OK"
        manifest.write((backup / "manifest.json").read_text())
    assert restore.wait_down() == 1 and "a later restore" in restore.log()
    assert cluster.call("GET", "hold") == "acknowledged"


@pytest.mark.parametrize("change", ["restart", "resharding"])
def test_a_restore_takes_no_new_number_once_it_has_read_its_files(make_cluster, folder, change):
    cluster, backup = make_cluster(shards=3, replicas=0), folder / "backup"
    seed, other, key = cluster.primary(0), cluster.primary(2), cluster.key(2)
    cluster.run("backup", seed.address, backup)
    slow = shutil.copytree(backup, folder / "slow") / "manifest.json"
    slow.unlink()
    os.mkfifo(slow)
    options = ["--slots", str(key_slot(key)), "--replace", "--yes"]
    if change == "restart":
        other.kill()
    restore = Process(folder / "restore.log")
    restore.spawn([QUORATE, "restore", seed.address, str(slow.parent), *options])
    with slow.open("w") as manifest:
        if change == "restart":
            other.start()
        else:
            cluster.run("reshard", seed.address, "--shards", 2, "--yes")
        cluster.wait_healthy()
        cluster.run("restore", seed.address, backup, *options)
        assert cluster.call("SET", key, "acknowledged") == "OK"
        manifest.write((backup / "manifest.json").read_text())
    assert restore.wait_down() == 1 and "since the restore began" in restore.log()
    assert cluster.call("GET", key) == "acknowledged"


def test_a_restore_that_pauses_inside_a_value_does_not_stop_expiry(make_cluster):
    node = make_cluster(shards=1, replicas=0).primary()
    with node.connect() as restore:
        assert (
            restore.call("QUORATE", "IMPORT", "MORE", "start") == node.call("SET", "hold", 1, "PX", 1) == "OK"
        )
        wait_until(lambda: node.info()["expired_keys"] == "1", "the key to be freed")


def test_a_restore_of_some_keys_is_in_the_history(make_cluster, folder):
    cluster = make_cluster(shards=1, replicas=0)
    assert cluster.call("SET", "hold", "saved") == "OK"
    cluster.run("backup", cluster.address, folder / "backup")
    cluster.run("restore", cluster.address, folder / "backup", "--match", "hold*", "--replace", "--yes")
    wait_until(lambda: "match a pattern (user default" in cluster.run("events", cluster.address).stdout)


def test_a_restore_leaves_alone_another_cluster_that_has_taken_an_address(make_cluster, folder):
    own, other = make_cluster(shards=1), make_cluster(shards=1, replicas=0)
    assert own.call("SET", "hold", "saved") == other.call("SET", "hold", "another's") == "OK"
    own.run("backup", own.address, folder / "backup")
    assert own.call("SET", "hold", "later") == "OK"
    with waiting_for_its_yes(own, folder / "backup") as restore:
        old = own.primary()
        old.kill()
        heir = own.wait_for_heir(0, old)
        spare = other.add_node("spare")
        spare.kill()
        spare.port = old.port
        spare.start()
        wait_until(lambda: spare.call("CLUSTER", "SLOTS"), "the spare to know its cluster")
    assert [other.primary().call("GET", "hold"), heir.call("GET", "hold")] == ["another's", "saved"], (
        restore.log()
    )


def test_a_claim_at_another_shard_overtakes_a_restore_although_the_slots_move_back(make_cluster):
    cluster = make_cluster(shards=2, replicas=0)

    def reshard(shards):
        cluster.run("reshard", cluster.address, "--shards", str(shards), "--yes")

    def claim_at(node, slots):
        run = node.call("QUORATE", "IMPORT", "OPEN")[2].encode(errors="surrogateescape")
        return lambda: node.call("QUORATE", "IMPORT", "CLAIM", run, slots)

    reshard(1)
    paused = claim_at(cluster.primary(), "16000-16383")
    reshard(2)
    assert claim_at(cluster.primary(cluster.shard_of("a")), "15000-16383")() == "OK"
    reshard(1)
    assert str(paused()).startswith("NORESTORE")
    assert claim_at(cluster.primary(), "15000")() == "OK"
    assert str(paused()).startswith("NORESTORE")
