"""quorate backup and quorate restore."""

import json
import subprocess
import threading

import pytest
from harness import QUORATE, Error, key_in, quorate, wait_until
from harness.network import drop_packets, private_network
from harness.process import Process


def fill(cluster):
    """One key of each type, and returns the reads that must give the same answers after a restore."""
    for command in [
        ("SET", "hold", "12.50", "PXAT", 4102444800000),
        ("HSET", "trip", "state", "riding", "fare", 7),
        ("ZADD", "seen", 1, "a", 2, "b"),
        ("RPUSH", "queue", *range(50_000)),
        ("SADD", "zone", "x"),
        ("XADD", "events", "1-1", "kind", "start"),
        ("XGROUP", "CREATE", "events", "billing", 0),
        ("XREADGROUP", "GROUP", "billing", "one", "STREAMS", "events", ">"),
    ]:
        assert cluster.call(*command)
    script = cluster.primary(0).call("SCRIPT", "LOAD", "return redis.call('GET', KEYS[1])")
    return script, [
        ("GET", "hold"),
        ("PEXPIRETIME", "hold"),
        ("HGETALL", "trip"),
        ("ZRANGE", "seen", 0, -1, "WITHSCORES"),
        ("LRANGE", "queue", 0, -1),
        ("SMEMBERS", "zone"),
        ("XPENDING", "events", "billing"),
    ]


@pytest.mark.parametrize("shards", [1, 5])
def test_restores_into_a_cluster_of_another_size(make_cluster, folder, shards):
    source = make_cluster(shards=3)
    script, reads = fill(source)
    assert "Saved 3 shards" in source.run("backup", source.address, folder / "backup").stdout

    target = make_cluster(shards=shards, replicas=2 if shards == 1 else 0)
    target.run("restore", target.address, folder / "backup")
    assert [target.call(*read) for read in reads] == [source.call(*read) for read in reads]
    assert target.call("EVALSHA", script, 1, "hold") == "12.50"
    target.wait_identical()


def test_a_shard_is_saved_at_one_position_under_load(make_cluster, load, folder):
    source = make_cluster(shards=1)
    traffic = load(source, keys=30_000)
    accounts = [f"{{bank}}{number}" for number in range(2000)]
    stop = threading.Event()
    with source.primary().connect() as connection:
        connection.pipeline(("SET", account, 100) for account in accounts)

        def transfer():
            while not stop.is_set():
                for payer, payee in zip(accounts[:200], accounts[-200:]):
                    connection.pipeline([("MULTI",), ("DECR", payer), ("INCR", payee), ("EXEC",)])

        thread = threading.Thread(target=transfer)
        thread.start()
        source.run("backup", source.address, folder / "backup")
        stop.set()
        thread.join()
    traffic.finish()

    target = make_cluster(shards=2, replicas=0)
    target.run("restore", target.address, folder / "backup")
    assert sum(map(int, target.call("MGET", *accounts))) == 100 * len(accounts)


def test_a_backup_outlasts_a_failover_and_shows_its_progress(make_cluster, folder):
    source = make_cluster(shards=1, node_timeout="10s", evict_after="10s")
    _, reads = fill(source)
    old = source.primary()
    old.pause()
    command = [QUORATE, "backup", source.awake()[0].address, folder / "backup"]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as backup:
        assert "0 of 1 shards" in backup.stderr.readline()
        old.kill()
        assert backup.wait(120) == 0, backup.stderr.read()

    target = make_cluster(shards=1, replicas=0)
    target.run("restore", target.address, folder / "backup")
    assert [target.call(*read) for read in reads] == [source.call(*read) for read in reads]


@pytest.fixture
def network():
    with private_network():
        yield


def test_a_backup_turns_from_a_primary_that_is_cut_off(network, make_cluster, folder):
    cluster = make_cluster(shards=1)
    old, witness = cluster.primary(), cluster.replicas()[0]
    drop_packets(f"th dport {old.port + 10000}", f"th sport {old.port + 10000}")
    wait_until(lambda: witness.admin("STATUS")["shards"][0]["primary"] != old.id, "a failover")
    assert "Saved 1 shards" in cluster.run("backup", old.address, folder / "backup").stdout


def library(name, *functions):
    return f"#!lua name={name}\n" + "".join(
        f"redis.register_function('{function}', function() return '{name}' end)\n" for function in functions
    )


def functions(node):
    return {(entry[1], function[1]) for entry in node.call("FUNCTION", "LIST") for function in entry[5]}


def test_restoring_one_shard_or_some_slots_touches_nothing_else(make_cluster, folder):
    cluster, backup = make_cluster(shards=3, replicas=0), folder / "backup"
    keys = [key_in([[slot, slot]]) for slot in (0, 100, 6000, 12000)]

    def set_all(value):
        for key in keys:
            assert cluster.call("SET", key, value) == "OK"
        for node in cluster.nodes:
            assert node.call("FUNCTION", "LOAD", library(value, value))

    set_all("old")
    cluster.run("backup", cluster.address, backup)
    set_all("new")
    cluster.call("SET", keys[2] + "-later", 1)

    cluster.run("restore", cluster.address, backup, "--shard", 1, "--replace", "--yes")
    assert [cluster.call("GET", key) for key in keys] == ["new", "new", "old", "new"]
    assert cluster.call("EXISTS", keys[2] + "-later") == 0
    assert [len(functions(cluster.primary(shard))) for shard in range(3)] == [2, 1, 2]

    cluster.run("restore", cluster.address, backup, "--slots", "50-150", "--replace", "--yes")
    assert [cluster.call("GET", key) for key in keys] == ["new", "old", "old", "new"]
    assert len(functions(cluster.primary(0))) == 2
    for wrong in (["--shard", 9], ["--slots", "9-1"], ["--slots", "16384"], ["--slots", ""]):
        assert cluster.run(
            "restore", cluster.address, backup, *wrong, "--replace", "--yes", check=False
        ).returncode
    assert cluster.call("GET", keys[0]) == "new"


def test_each_shard_gets_back_its_own_libraries_from_a_read_only_folder(make_cluster, folder, with_mount):
    cluster, backup = make_cluster(shards=2, replicas=0), folder / "backup"
    first, second = cluster.primary(0), cluster.primary(1)
    first.call("FUNCTION", "LOAD", library("fares", "hold", "refund"))
    second.call("FUNCTION", "LOAD", library("fares", "hold"))
    saved = [functions(first), functions(second)]
    cluster.run("backup", cluster.address, backup)
    first.call("FUNCTION", "LOAD", library("later", "surge"))

    assert "--replace" in cluster.run("restore", cluster.address, backup, check=False).stderr
    read_only = with_mount(f"--bind -o ro {backup} {backup}")
    subprocess.run(
        [*read_only, QUORATE, "restore", cluster.address, backup, "--replace", "--yes"], check=True
    )
    assert [functions(first), functions(second)] == saved


def test_a_restore_that_cannot_succeed_deletes_nothing(make_cluster, folder):
    cluster, backup = make_cluster(shards=2, replicas=0), folder / "backup"
    first, second = cluster.primary(0), cluster.primary(1)
    with second.connect() as connection:
        connection.pipeline(("SET", key, "x" * 100) for key in many(cluster.key(1), 50_000))
    needed = int(second.info()["used_memory"])
    cluster.run("backup", cluster.address, backup)
    first.call("SET", cluster.key(0), "later")

    second.call("CONFIG", "SET", "maxmemory", needed)
    refused = cluster.run("restore", cluster.address, backup, "--replace", "--yes", check=False)
    assert "does not fit" in refused.stderr and f"{needed / 1e6:.1f} MB" in refused.stdout
    assert (first.call("DBSIZE"), second.call("DBSIZE")) == (1, 50_000)

    # A cluster that is full of other keys has room once they are gone.
    second.call("CONFIG", "SET", "maxmemory", int(needed * 1.2))
    with second.connect() as connection:
        replies = connection.pipeline(("SET", key, "y" * 100) for key in many(cluster.key(1, "more"), 20_000))
    assert replies[-1].code == "OOM"
    cluster.run("restore", cluster.address, backup, "--replace", "--yes")
    assert (first.call("DBSIZE"), second.call("DBSIZE")) == (0, 50_000)


def test_a_restore_beside_a_shard_that_is_down(make_cluster, folder):
    cluster, backup = make_cluster(shards=5, replicas=0), folder / "backup"
    first, key = cluster.primary(0), cluster.key(0)
    first.call("FUNCTION", "LOAD", library("fares", "hold"))
    cluster.run("backup", cluster.address, backup)
    first.call("FUNCTION", "FLUSH")
    kept = [cluster.key(shard) for shard in (0, 2, 3, 4)]
    assert all(cluster.call("SET", each, "later") == "OK" for each in kept)
    cluster.primary(1).kill()
    wait_until(lambda: first.admin("STATUS")["shards"][1]["state"] == "down", "the shard to be down")

    refused = cluster.run("restore", first.address, backup, "--replace", "--yes", check=False)
    assert [cluster.call("GET", each) for each in kept] == ["later"] * 4
    assert "no live primary" in refused.stderr
    cluster.run("restore", first.address, backup, "--shard", 0, "--replace", "--yes")
    assert first.call("GET", key) is None and functions(first) == {("fares", "hold")}


def many(prefix, count):
    return (f"{prefix}{number}" for number in range(count))


def test_refuses_to_harm(make_cluster, folder):
    cluster = make_cluster(shards=1, replicas=0)
    backup = folder / "backup"
    cluster.call("SET", "kept", 1)
    cluster.run("backup", cluster.address, backup)
    cluster.call("SET", "later", 2)

    def refusal(*arguments):
        done = quorate(*arguments, check=False)
        assert done.returncode == 1 and cluster.call("GET", "later") == "2"
        return done.stderr

    assert "not empty" in refusal("backup", cluster.address, backup)
    assert "--replace" in refusal("restore", cluster.address, backup)
    assert "no finished backup" in refusal("restore", cluster.address, folder)
    part = backup / "shard-0.entries"
    sound = part.read_bytes()
    for damaged in (sound[:-1], sound[:45] + bytes([sound[45] ^ 1]) + sound[46:]):
        part.write_bytes(damaged)
        assert "damaged" in refusal("restore", cluster.address, backup, "--replace", "--yes")
    assert "malformed" in cluster.call("QUORATE", "IMPORT", b"\2\0\0\0\0\0\xff\xff")

    part.write_bytes(sound)
    cluster.run("restore", cluster.address, backup, "--replace", "--yes")
    assert (cluster.call("GET", "kept"), cluster.call("GET", "later")) == ("1", None)


def test_a_restore_fails_watches_and_wakes_blocked_clients(make_cluster, folder):
    cluster = make_cluster(shards=1, replicas=0)
    node = cluster.primary()
    node.call("SET", "balance", 100)
    node.call("RPUSH", "jobs", "one")
    cluster.run("backup", cluster.address, folder / "backup")
    node.call("FLUSHALL")
    with node.connect() as watcher, node.connect() as worker:
        assert [watcher.call("WATCH", "balance"), watcher.call("GET", "balance")] == ["OK", None]
        worker.send(("BLPOP", "jobs", 20))
        wait_until(lambda: node.info()["blocked_clients"] == "1", "the worker to wait")
        cluster.run("restore", cluster.address, folder / "backup")
        assert watcher.pipeline([["MULTI"], ["SET", "balance", 0], ["EXEC"]])[2] is None
        assert worker.read() == ["jobs", "one"]


@pytest.fixture
def half_restored(make_cluster, folder):
    """Pauses a restore half way. Gives the cluster, that process, and a check that all is back."""
    restore = Process(folder / "restore.log")

    def begin(*options):
        cluster = make_cluster(shards=1)
        script, reads = fill(cluster)
        for number in range(200):
            assert cluster.call("RPUSH", f"list:{number}", number, "x" * 100_000) == 2
        reads += [("DBSIZE",), *(("LLEN", f"list:{number}") for number in range(200))]
        first = cluster.primary()
        expected = [first.call(*read) for read in reads]
        cluster.run("backup", cluster.address, folder / "backup")

        def paused_half_way():
            if restore.running:  # It was paused too late.
                restore.resume()
                restore.wait_down()
            assert first.call("FLUSHALL") == first.call("SCRIPT", "FLUSH") == "OK"
            restore.spawn([QUORATE, "restore", cluster.address, str(folder / "backup"), *options])
            while restore.running and first.call("DBSIZE") == 0:
                pass
            if restore.running:
                restore.pause()
            return 0 < first.call("DBSIZE") < 150

        def answer(read):
            """A primary that is starved of processor time may hand over meanwhile."""
            reply = cluster.primary().call(*read)
            if isinstance(reply, Error) and reply.code == "MOVED":
                return next(node for node in cluster.nodes if node.address == reply.split()[2]).call(*read)
            return reply

        def check_whole(lacking=()):
            assert [answer(read) for read in reads] == expected
            assert cluster.call("EVALSHA", script, 1, "hold") == "12.50"
            cluster.wait_identical(lacking)

        wait_until(paused_half_way)
        return cluster, restore, check_whole

    yield begin
    restore.kill()


def assert_refuses_clients(node):
    for request in [("EXISTS", "list:0"), ("SET", "meanwhile", 1), ("SCAN", 0), ("QUORATE", "EXPORT")]:
        wait_until(lambda request=request: "restore has not ended" in str(node.call(*request)), "a refusal")


@pytest.mark.parametrize(
    "hand_overs, options", [(1, ["--replace", "--yes"]), (2, ["--replace", "--yes"]), (1, [])]
)
def test_a_shard_is_handed_over_in_the_middle_of_a_restore(half_restored, hand_overs, options):
    cluster, restore, check_whole = half_restored(*options)
    for heir in [cluster.replicas()[0], cluster.primary()][:hand_overs]:
        cluster.wait_healthy()
        assert heir.call("CLUSTER", "FAILOVER") == "OK"
        wait_until(lambda heir=heir: cluster.primary() is heir, "the hand-over")
    assert_refuses_clients(cluster.primary())
    restore.resume()
    assert restore.wait_down() == 0, restore.log()
    check_whole()


def test_a_restore_outlasts_its_primary(half_restored):
    cluster, restore, check_whole = half_restored()
    old = cluster.primary()
    old.kill()
    assert_refuses_clients(cluster.wait_for_heir(0, old))
    restore.resume()
    assert restore.wait_down() == 0, restore.log()
    check_whole(lacking=[0])


@pytest.mark.slow
def test_a_restore_outlasts_a_primary_that_falls_silent(half_restored):
    cluster, restore, check_whole = half_restored()
    old = cluster.primary()
    old.pause()
    cluster.wait_for_heir(0, old)
    restore.resume()
    assert restore.wait_down(120) == 0, restore.log()
    old.kill()
    check_whole(lacking=[0])


def test_a_restore_that_stops_leaves_its_slots_refused_until_it_is_run_again(half_restored, folder):
    cluster, restore, check_whole = half_restored("--replace", "--yes")
    restore.kill()
    cluster.stop()
    cluster.start()
    wait_until(
        lambda: "restore" in [problem["kind"] for problem in cluster.status()["problems"]], "a problem"
    )
    assert_refuses_clients(cluster.primary())
    cluster.wait_healthy()
    cluster.run("restore", cluster.address, folder / "backup", "--replace", "--yes")
    check_whole()


def test_late_requests_of_an_earlier_restore_change_nothing(make_cluster, folder):
    cluster = make_cluster(shards=1, replicas=0)
    node = cluster.primary()
    node.call("SET", "hold", "saved")
    cluster.run("backup", cluster.address, folder / "backup")
    begun, late = (node.call("QUORATE", "IMPORT", "OPEN")[0] for _ in range(2))
    assert node.call("QUORATE", "IMPORT", "BEGIN", begun, "0-16383", "REPLACE") == "OK"
    cluster.run("restore", cluster.address, folder / "backup", "--replace", "--yes")

    assert node.call("QUORATE", "IMPORT", "BEGIN", late, "0-16383", "REPLACE").code == "TRYAGAIN"
    assert node.call("QUORATE", "IMPORT", "LOAD", begun, "").code == "NORESTORE"
    assert node.call("GET", "hold") == "saved"


@pytest.mark.parametrize("late", [[], ["--match", "*"]], ids=["whole", "match"])
@pytest.mark.parametrize("later", [[], ["--match", "*"]], ids=["by-whole", "by-match"])
def test_a_restore_that_wakes_after_a_later_one_changes_nothing(half_restored, folder, late, later):
    cluster, restore, _ = half_restored("--replace", "--yes", *late)
    for options in [later] if late else [[], later]:  # Only a whole restore serves withheld slots again.
        cluster.run("restore", cluster.address, folder / "backup", "--replace", "--yes", *options)
    heir = cluster.replicas()[0]
    cluster.wait_healthy()
    assert heir.call("CLUSTER", "FAILOVER") == "OK"
    wait_until(lambda: cluster.primary() is heir, "the hand-over")
    lists = [f"list:{number}" for number in range(200)]
    assert {cluster.call("RPUSH", name, "acknowledged") for name in lists} == {3}

    restore.resume()
    status = restore.wait_down()
    assert {cluster.call("LLEN", name) for name in lists} == {3}
    assert status == 1 and "a later restore" in restore.log() and "run it again" not in restore.log()


def test_a_claim_ends_only_earlier_runs_of_the_same_slots_and_outlasts_a_restart(make_cluster):
    cluster = make_cluster(shards=2, replicas=0)
    node = cluster.primary(0)

    def step(server, *words):
        return server.call("QUORATE", "IMPORT", *words)

    def new_run():
        return step(node, "OPEN")[2].encode(errors="surrogateescape")

    overtaken, beside, later = new_run(), new_run(), new_run()
    with node.connect() as late:
        assert step(late, "CLAIM", overtaken, "0-99") == step(node, "CLAIM", later, "99-199") == "OK"
        token = step(node, "OPEN")[0]
        assert (
            step(late, "BEGIN", token, "0-99", "REPLACE").code
            == step(late, "KEYS", token, "").code
            == "NORESTORE"
        )
    cluster.stop()
    cluster.start()
    cluster.wait_healthy()
    assert wait_until(lambda: step(node, "CLAIM", beside, "200-299")) == "OK"
    assert step(node, "CLAIM", overtaken, "0-99").code == "NORESTORE"
    wait_until(lambda: "another shard" in step(cluster.primary(1), "CLAIM", later, "16000"), "a refusal")
    assert step(node, "HOLD", step(node, "OPEN")[0], "migration") == "0-8191"
    assert step(node, "CLAIM", later, "99-199").code == "NORESTORE"


def test_slots_that_are_partly_restored_do_not_move(make_cluster, folder):
    cluster = make_cluster(shards=2, replicas=0)
    cluster.run("backup", cluster.address, folder / "backup")
    first, second = cluster.primary(0), cluster.primary(1)
    token = second.call("QUORATE", "IMPORT", "OPEN")[0]
    assert second.call("QUORATE", "IMPORT", "BEGIN", token, "8192-16383") == "OK"
    first.admin("RESHARD", shards=1, confirm=True)
    wait_until(lambda: cluster.shard(1)["move"], "a move to begin")
    wait_until(lambda: "restore" in str(first.admin("STATUS")["problems"]), "a problem")
    assert second.call("GET", cluster.key(1)).code == "TRYAGAIN"
    assert cluster.shard(1)["slot_count"] == 8192

    cluster.run("restore", cluster.address, folder / "backup", "--replace", "--yes")
    wait_until(lambda: cluster.status()["reshard"] is None, "the resharding")


def test_values_that_outgrow_the_limit_on_a_request(make_cluster, folder):
    cluster = make_cluster(shards=1, replicas=0)
    node, value = cluster.primary(), "x" * 300_000
    assert node.call("RPUSH", "queue", value, value) == 2
    cluster.run("backup", cluster.address, folder / "backup")
    assert node.call("CONFIG", "SET", "max-request-size", "64kb") == "OK"
    cluster.run("restore", cluster.address, folder / "backup", "--replace", "--yes")
    assert node.call("CONFIG", "SET", "max-request-size", "1mb") == "OK"
    assert node.call("LRANGE", "queue", 0, -1) == [value, value]


@pytest.mark.slow
def test_a_long_string_counts_once(make_cluster, folder):
    cluster = make_cluster(shards=1, replicas=0, maxmemory="200mb")
    assert cluster.call("SETBIT", "seen", 640_000_000, 1) == 0
    cluster.run("backup", cluster.address, folder / "backup")
    cluster.run("restore", cluster.address, folder / "backup", "--replace", "--yes")
    assert [cluster.call("STRLEN", "seen"), cluster.call("BITCOUNT", "seen")] == [80_000_001, 1]


def test_keys_that_expired_since_the_backup_are_left_out(make_cluster, folder):
    cluster = make_cluster(shards=1, replicas=0)
    node = cluster.primary()
    assert node.call("SET", "kept", 1) == node.call("SET", "hold", 1, "PX", 1500) == "OK"
    cluster.run("backup", cluster.address, folder / "backup")
    now = int(node.call("TIME")[0])
    wait_until(lambda: int(node.call("TIME")[0]) > now + 2, "the next seconds")
    assert node.call("GET", "hold") is None
    cluster.run("restore", cluster.address, folder / "backup", "--replace", "--yes")
    assert [node.call("GET", "hold"), node.call("GET", "kept"), node.info()["expired_keys"]] == [
        None,
        "1",
        "1",
    ]


def test_a_gateway_s_address_will_do(make_cluster, folder):
    cluster = make_cluster(shards=2, replicas=0)
    gateway, key = cluster.add_gateway(), cluster.key(1)
    assert cluster.call("SET", key, "saved") == "OK"
    cluster.run("backup", gateway.address, folder / "backup")
    assert cluster.call("SET", key, "later") == "OK"
    cluster.run("restore", gateway.address, folder / "backup", "--replace", "--yes")
    assert cluster.call("GET", key) == "saved"


def test_a_damaged_manifest_is_refused(make_cluster, folder):
    cluster, backup = make_cluster(shards=1, replicas=0), folder / "backup"
    assert cluster.call("SET", key_in([[16000, 16000]]), 1) == "OK"
    cluster.run("backup", cluster.address, backup)
    sound = json.loads((backup / "manifest.json").read_text())
    narrowed = {**sound, "shards": [{**sound["shards"][0], "slots": "0-14383"}]}
    unchecked = {name: value for name, value in narrowed.items() if name != "checksum"}
    for manifest in (narrowed, unchecked, {**sound, "version": 99}):
        (backup / "manifest.json").write_text(json.dumps(manifest))
        assert (
            "damaged"
            in cluster.run("restore", cluster.address, backup, "--replace", "--yes", check=False).stderr
        )


def test_a_backup_may_go_to_the_top_of_a_new_volume_once(make_cluster, folder):
    cluster, volume = make_cluster(shards=1), folder / "volume"
    (volume / "lost+found").mkdir(parents=True)
    assert cluster.call("SET", "hold", "12.50") == "OK"
    cluster.run("backup", cluster.address, volume)
    assert (volume / "manifest.json").exists()
    again = subprocess.run([QUORATE, "backup", cluster.address, volume], capture_output=True, text=True)
    assert again.returncode == 1 and "is not empty" in again.stderr
