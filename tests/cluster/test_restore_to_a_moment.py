"""quorate backup --follow, and quorate restore with --until and --match."""

import hashlib
import random
import re
import shutil
from types import SimpleNamespace

import pytest
from harness import quorate, wait_until
from harness.network import drop_packets, ports_of, private_network
from moments import Following, History, next_moment, parsed, restore, shortfall_in, shown, spans_in
from test_clocks import Clocks


def test_any_moment_is_exact_across_faults_and_resharding(make_cluster, folder):
    source, target = make_cluster(shards=1, spares=3), make_cluster(shards=1, replicas=0)
    gateway = source.add_gateway()
    with (
        History(source, gateway) as history,
        Following(source, folder / "backup", address=gateway.address) as backup,
    ):

        def fail_over():
            old = source.primary()
            old.kill()
            source.wait_for_heir(0, old)
            old.start()

        def cut_the_power():
            source.kill()
            for node in source.nodes:
                node.drop_shared_memory()
            source.start()

        def grow_unseen():
            backup.kill()
            source.run("reshard", source.address, "--shards", 2, "--yes")
            history.load_function()
            backup.start()

        def shrink():
            assert source.primary().admin("RESHARD", shards=1, confirm=True)
            wait_until(
                lambda: [[0, 16383]] in [shard["slots"] for shard in source.status()["shards"]], "one shard"
            )

        moments = [backup.wait_saved()]
        for event in [fail_over, history.flush, grow_unseen, cut_the_power, shrink]:
            began = next_moment(0)
            event()
            source.wait_healthy()
            history.wait_for_steps()
            ended = next_moment(0)
            moments += range(ended, began, -((ended - began) // 3 + 1))
            backup.wait_saved(ended)
        assert backup.terminate() == 0
    for moment in moments:
        report = restore(target, backup.folder, moment).stdout
        history.check(target.primary(), moment, shortfall_in(report))


def test_a_restart_goes_on_from_a_replicas_compacted_log_and_changes_no_file(make_cluster, folder):
    source = make_cluster(shards=1, compact_after="1mb")
    chance = random.Random(1)

    def digests():
        files = (path for path in backup.folder.rglob("[!.]*") if path.is_file())
        return {path: hashlib.sha256(path.read_bytes()).digest() for path in files}

    with Following(source, folder / "backup") as backup:
        backup.wait_saved()
        second = source.run("backup", source.address, backup.folder, "--follow", check=False)
        assert "another quorate backup is writing" in second.stderr
        backup.kill()
        before = digests()
        values = [chance.randbytes(size).hex() for size in [20_000] * 100 + [1_500_000]]
        for value in values:
            assert source.call("RPUSH", "trips", value)
        moment = next_moment()
        assert source.call("DEL", "trips") == 1
        wait_until(lambda: all((node.dir / "snapshot").exists() for node in source.nodes), "compactions")
        source.wait_healthy()
        source.primary().kill()
        backup.start()
        backup.wait_saved(moment)
    assert before.items() < digests().items()
    assert len(list(backup.folder.rglob("*.base"))) == 1
    restore(source, backup.folder, moment)
    assert source.call("LRANGE", "trips", 0, -1) == values


def test_a_time_that_is_not_covered_is_refused(make_cluster, folder):
    cluster, other = make_cluster(shards=1, replicas=0), make_cluster(shards=1, replicas=0)
    whole = folder / "backup"

    def refusal(backup, moment):
        done = restore(cluster, backup, moment, check=False)
        assert done.returncode == 1
        assert cluster.call("GET", "a") == "later"
        return done.stderr

    early = next_moment()
    with (
        Following(cluster, whole, "--share", "1/2", name="first") as first,
        Following(cluster, whole, "--share", "2/2", name="second") as second,
    ):
        began = max(first.wait_saved(), second.wait_saved())
        assert cluster.call("SET", "a", "then") and cluster.call("SET", "b", "then")
        first.wait_saved(), second.wait_saved()
        moment = next_moment()
        assert cluster.call("SET", "a", "later") and cluster.call("SET", "b", "later")
        assert first.terminate() == second.terminate() == 0
    assert (
        "follows another cluster"
        in other.run("backup", other.address, whole, "--follow", "--share", "1/2", check=False).stderr
    )

    [(start, end)] = spans_in(refusal(whole, early))
    assert early < start <= began < moment <= end
    assert "does not cover" in refusal(whole, end + 1)
    cluster.run("backup", cluster.address, folder / "plain")
    assert "without --follow" in refusal(folder / "plain", moment)

    def flip(path):
        data = path.read_bytes()
        path.write_bytes(data[:-1] + bytes([data[-1] ^ 1]))

    def with_the_writes(backup):
        return next(path for path in backup.rglob("*.changes") if b"then" in path.read_bytes())

    for name, harm in [
        ("half", lambda backup: shutil.rmtree(backup / "slots-0-8191")),
        ("missing", lambda backup: with_the_writes(backup).unlink()),
        ("flipped", lambda backup: flip(with_the_writes(backup))),
    ]:
        harm(shutil.copytree(whole, folder / name))
        assert re.search("does not cover|damaged", refusal(folder / name, moment))

    restore(cluster, whole, moment)
    assert cluster.call("GET", "a") == cluster.call("GET", "b") == "then"
    cluster.run("restore", cluster.address, whole, "--replace", "--yes")
    assert cluster.call("GET", "a") == cluster.call("GET", "b") == "later"


def test_a_stop_saves_the_last_changes_though_the_tools_clock_is_slow(make_cluster, folder):
    cluster = make_cluster(shards=1, replicas=0)
    machine = SimpleNamespace(rack="tool", address=cluster.address)
    Clocks(SimpleNamespace(nodes=[machine]), folder).set("tool", -60)
    with Following(machine, folder / "backup") as backup:
        backup.wait_saved()
        assert cluster.call("SET", "last", 1) == "OK"
        assert backup.terminate() == 0
    cluster.run("restore", cluster.address, backup.folder, "--replace", "--yes")
    assert cluster.call("GET", "last") == "1"
    asked = next_moment()
    refused = quorate(
        "restore", cluster.address, backup.folder, "--until", "1h ago", env=machine.env, check=False
    )
    assert parsed(re.search(r"does not cover (\S+Z)", refused.stderr)[1]) >= asked - 3_600_000


def test_a_stop_waits_for_a_stalled_stream_though_the_user_lacks_info(make_cluster, folder):
    with private_network():
        cluster = make_cluster(shards=1, replicas=0)
        node, password = cluster.primary(), folder / "password"
        password.write_text("secret")
        cluster.run(
            "user",
            node.address,
            "saver",
            "--add-password-file",
            password,
            "--",
            "on",
            "~*",
            "&*",
            "+@all",
            "-info",
            "-time",
        )
        machine = SimpleNamespace(rack="tool", address=node.address)
        Clocks(SimpleNamespace(nodes=[machine]), folder).set("tool", -60)
        with Following(machine, folder / "backup", "--user", "saver", "--password-file", password) as backup:
            backup.wait_saved()
            drop_packets(*(f"tcp dport {port}" for port in ports_of(backup, node)))
            assert cluster.call("SET", "last", 1) == "OK"
            assert backup.terminate() == 0
        cluster.run("restore", node.address, backup.folder, "--replace", "--yes")
        assert cluster.call("GET", "last") == "1"


def test_old_files_go_and_the_span_stays(make_cluster, folder):
    cluster = make_cluster(shards=1, replicas=0)
    moments = []
    with Following(cluster, folder / "backup", "--keep", "1s") as backup:
        backup.wait_saved()
        oldest = min(backup.folder.rglob("*.changes"))

        def pruned():
            assert cluster.call("INCR", "count")
            moments.append(next_moment())
            return not oldest.exists()

        wait_until(pruned, "the oldest file to go")
        assert backup.terminate() == 0
    [(start, end)] = spans_in(
        cluster.run("restore", cluster.address, backup.folder, "--plan", "--replace").stdout
    )
    assert end - start >= 999
    restore(cluster, backup.folder, start)
    assert int(cluster.call("GET", "count") or 0) - sum(moment <= start for moment in moments) in (0, 1)


def test_only_the_keys_that_match_are_put_back(make_cluster, folder):
    cluster = make_cluster(shards=2, replicas=1)
    client = cluster.add_gateway().connect()
    with Following(cluster, folder / "backup") as backup:
        backup.wait_saved()
        assert all(client.pipeline(("MSET", f"hold:{{{n}}}", n, f"wallet:{{{n}}}", 900) for n in range(100)))
        assert client.call("RPUSH", "hold:queue", *range(100_000))
        moment = client.call(
            "EVAL",
            "redis.call('SET', KEYS[1], 1, 'PX', 50) return redis.call('PEXPIRETIME', KEYS[1])",
            1,
            "hold:brief",
        )
        wait_until(lambda: client.call("EXISTS", "hold:brief") == 0, "the brief hold to expire")
        assert all(client.pipeline(("DEL", f"hold:{{{n}}}") for n in range(30)))
        assert all(
            client.pipeline(("MSET", f"hold:{{{n}}}", 0, f"wallet:{{{n}}}", 5900) for n in range(30, 120))
        )
        assert client.call("DEL", "hold:queue")
        backup.wait_saved()

    command = (
        "restore",
        cluster.gateways[0].address,
        backup.folder,
        "--until",
        shown(moment),
        "--match",
        "hold:*",
    )
    assert "give --replace" in cluster.run(*command, check=False).stderr
    plan = cluster.run(*command, "--replace", "--plan").stdout
    assert "70 to overwrite, 31 to add, 20 to delete, 1 left out as expired" in plan
    assert client.call("GET", "hold:{50}") == "0"

    with cluster.primary(cluster.shard_of("hold:queue")).connect(120) as waiter:
        waiter.send(("BLPOP", "hold:queue", 0))
        cluster.run(*command, "--replace", "--yes")
        assert waiter.read() == ["hold:queue", "0"]
    assert (
        client.pipeline(("GET", f"hold:{{{n}}}") for n in range(120)) == [*map(str, range(100))] + [None] * 20
    )
    assert client.pipeline(("GET", f"wallet:{{{n}}}") for n in range(120)) == ["900"] * 30 + ["5900"] * 90
    assert client.call("LLEN", "hold:queue") == 99_999
    cluster.wait_identical()


def test_a_moment_whose_writes_a_recovery_dropped_unread_is_refused(make_cluster, folder):
    source, target = make_cluster(shards=3, replicas=1), make_cluster(shards=1, replicas=0)
    key, (primary, behind), seed = source.key(0), source.copies(0), source.primary(1)
    with Following(source, folder / "backup", address=seed.address) as backup:
        wait_until(lambda: source.call("SET", key, "kept") == "OK", "a write")
        saved = backup.wait_saved()
        backup.kill()

        behind.kill()
        wait_until(lambda: source.call("SET", key, "dropped") == "OK", "a write on one copy")
        dropped = next_moment()
        primary.kill()
        behind.start()

        def has_a_choice():
            return any(shard["choice"] for shard in (seed.admin("RECOVER") or {}).get("shards", []))

        wait_until(has_a_choice, "a dead shard with a survivor")
        source.run("recover", seed.address, "--yes", *source.gone())
        wait_until(lambda: behind.call("GET", key) == "kept", "the recovered shard")
        backup.start()
        latest = backup.wait_saved()

    refused = restore(target, backup.folder, dropped, check=False)
    assert refused.returncode != 0 and "does not cover" in refused.stderr
    for moment in saved, latest:
        restore(target, backup.folder, moment)
        assert target.call("GETDEL", key) == "kept"


def test_the_latest_time_of_slots_that_were_recovered_must_be_named(make_cluster, folder):
    cluster = make_cluster(shards=3, replicas=0)
    key, seed = cluster.key(2), cluster.primary(0)
    with Following(cluster, folder / "backup", address=seed.address) as backup:
        assert cluster.call("SET", key, "saved") == "OK"
        backup.wait_saved()
        cluster.primary(2).restart(empty=True)
        wait_until(lambda: any(shard["choice"] for shard in (seed.admin("RECOVER") or {}).get("shards", [])))
        cluster.run("recover", seed.address, "--yes", *cluster.gone())
        backup.wait_saved()
    refused = cluster.run(
        "restore", seed.address, backup.folder, "--shard", 2, "--replace", "--yes", check=False
    )
    assert refused.returncode == 1 and "have been recovered" in refused.stderr
    restore(cluster, backup.folder, spans_in(refused.stderr)[0][1], "--shard", 2)
    assert cluster.call("GET", key) == "saved"


def test_a_time_at_a_standby_is_not_passed_off_as_exact(make_cluster, folder):
    source, standby, target = (make_cluster(shards=1, replicas=0) for _ in range(3))
    assert source.call("SET", "hold", 1) == "OK"
    standby.run("standby", standby.address, "--of", source.address)
    with Following(standby, folder / "backup") as backup:
        moment = backup.wait_saved()
    refused = restore(target, backup.folder, moment, check=False)
    assert (
        refused.returncode == 1 and "may lack writes" in refused.stderr and target.call("GET", "hold") is None
    )
    assert "may lack writes" in restore(target, backup.folder, moment, "--force").stdout
    assert target.call("GET", "hold") == "1"


def test_a_shard_that_restarts_from_its_snapshot_still_keeps_its_log_for_the_backup(make_cluster, folder):
    cluster = make_cluster(shards=1, replicas=0)
    node = cluster.primary()
    with Following(cluster, folder / "backup") as backup:
        backup.wait_saved()
        assert backup.terminate() == 0
        assert node.call("SET", "trip", "then") == node.call("SET", "bulk", random.randbytes(3 << 20)) == "OK"
        moment = next_moment()
        assert node.call("SET", "trip", "later") == "OK" and node.call("BGSAVE")
        wait_until(lambda: b"later" in (node.dir / "snapshot").read_bytes(), "the snapshot")
        cluster.stop()
        cluster.start()
        cluster.wait_healthy()
        snapshot = (node.dir / "snapshot").stat().st_mtime_ns
        assert node.call("BGSAVE")
        wait_until(lambda: (node.dir / "snapshot").stat().st_mtime_ns != snapshot, "another snapshot")
        backup.start()
        backup.wait_saved()
    restore(cluster, backup.folder, moment)
    assert cluster.call("GET", "trip") == "then"


@pytest.mark.parametrize("shard", [0, 1], ids=["restarted", "added"])
def test_a_shard_that_is_first_written_while_the_backup_is_away_keeps_its_log(make_cluster, folder, shard):
    cluster = make_cluster(shards=1, replicas=0, spares=1, backlog_memory="8mb", compact_after="1mb")
    with Following(cluster, folder / "backup") as backup:
        backup.wait_saved()
        assert backup.terminate() == 0
        if shard == 0:
            cluster.stop()
            cluster.start()
            cluster.wait_healthy()
        else:
            cluster.run("reshard", cluster.address, "--shards", 2, "--yes")
        key, node = cluster.key(shard), cluster.primary(shard)
        wait_until(lambda: node.call("SET", key, "then"), "a write")
        moment = next_moment()
        assert all(node.call("SET", key, random.randbytes(1 << 20)) for _ in range(24))
        assert node.call("SET", key, "the last value")

        def compacted():
            node.call("BGSAVE")
            return b"the last value" in (node.dir / "snapshot").read_bytes()

        wait_until(compacted)
        backup.start()
        backup.wait_saved()
    restore(cluster, backup.folder, moment)
    assert cluster.call("GET", key) == "then"
