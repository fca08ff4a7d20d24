"""What a gateway keeps for a connection, as its login changes, its commands fail and the gateway stops."""

import contextlib
import hashlib
import resource
import struct
import subprocess

import pytest
from harness import QUORATE, Connection, key_slot, wait_until
from test_certificates import issue


@pytest.fixture
def guarded(make_cluster, folder):
    (folder / "acl").write_text(
        "user trips on >t ~* &trip:* +@all\nuser fares on >f ~* &fare:* +@all\nuser rides on >r ~* +@all\n"
    )
    return make_cluster(replicas=0, acl_file=folder / "acl", env={"QUORATE_PASSWORD": "root-secret"})


def stranger(gateway):
    return Connection(gateway.host, gateway.port)


def test_a_subscription_has_the_rights_of_the_latest_login(guarded):
    gateway = guarded.add_gateway()
    with stranger(gateway) as client:
        assert (
            client.call("AUTH", "trips", "t") == "OK" and client.call("SUBSCRIBE", "fare:1").code == "NOPERM"
        )
        assert client.call("HELLO", 3, "AUTH", "fares", "f")["proto"] == 3
        assert client.call("SUBSCRIBE", "fare:1") == ["subscribe", "fare:1", 1]
        assert client.call("SUBSCRIBE", "trip:1").code == "NOPERM"
        assert (
            client.call("AUTH", "trips", "t") == "OK" and client.call("SUBSCRIBE", "fare:2").code == "NOPERM"
        )
        assert client.call("SUBSCRIBE", "trip:1") == ["subscribe", "trip:1", 2]
        assert gateway.call("PUBLISH", "trip:1", "a") == 1 and client.read() == ["message", "trip:1", "a"]


def test_a_subscription_that_fails_delivers_no_message(make_cluster):
    cluster = make_cluster(replicas=0)
    gateway = cluster.add_gateway(hold_time=2)
    live, dead = (cluster.key(shard) for shard in (0, 1))
    publisher = cluster.primary(0)
    cluster.primary(1).kill()
    with gateway.connect() as client:
        client.send(("SSUBSCRIBE", dead, live))  # The last channel's shard judges the command.
        wait_until(lambda: publisher.call("SPUBLISH", live, "early") == 1, "half of the subscription")
        with pytest.raises(ConnectionError):
            client.read()


def test_a_subscription_that_is_refused_for_want_of_a_link_delivers_no_message(make_cluster):
    cluster = make_cluster(shards=2, replicas=0)
    gateway = cluster.add_gateway(start=False)
    join = ["--port", str(gateway.port), "--join", cluster.address, "--hold-time", "4"]
    gateway.spawn(["prlimit", "--nofile=288", gateway.program, "gateway", *join])  # 48 links for subscribers.
    publishers, other = {cluster.key(n): cluster.primary(n) for n in (0, 1)}, cluster.key(0, "other")
    passwords = [f"secret{n}" for n in range(47)]  # Each login has links of its own.
    for node in cluster.nodes:
        assert (
            node.call("ACL", "SETUSER", "crowd", "on", "&*", "+@all", *(f">{each}" for each in passwords))
            == "OK"
        )

    def publish():
        return sum(node.call("SPUBLISH", channel, "early") for channel, node in publishers.items())

    with contextlib.ExitStack() as stack:
        client, *crowd = (stack.enter_context(wait_until(gateway.connect)) for _ in range(48))
        for each, password in zip(crowd, passwords, strict=True):
            assert each.call("AUTH", "crowd", password) == "OK" and each.call("SSUBSCRIBE", other)[2] == 1
        client.send(("SSUBSCRIBE", *publishers))
        wait_until(lambda: publish() == 1, "half of the subscription")
        assert client.read().code == "TRYAGAIN"
        wait_until(lambda: publish() == 0, "that half to be taken back")
        assert client.call("ECHO", "mine") == "mine"


def test_two_users_share_a_script(guarded):
    gateway, script = guarded.add_gateway(), "return 7"
    sha = hashlib.sha1(script.encode()).hexdigest()
    with stranger(gateway) as first, stranger(gateway) as second:
        for client, login in ((first, ("trips", "t")), (second, ("fares", "f"))):
            assert client.pipeline([("AUTH", *login), ("EVAL", script, 1, guarded.key(0))]) == ["OK", 7]
        assert first.call("EVALSHA", sha, 1, guarded.key(1)) == 7


def test_waitaof_asks_the_shards_that_took_writes_before_the_gateway_had_a_map(guarded):
    gateway = guarded.add_gateway()
    with stranger(gateway) as client:
        writes = [("SET", guarded.key(shard), 1) for shard in range(3)]
        assert client.pipeline([("AUTH", "trips", "t"), *writes, ("WAITAOF", 1, 0, 0)])[-1] == [1, 0]
    assert all("cmdstat_waitaof" in node.info() for node in guarded.nodes)


def test_waitaof_does_not_vouch_for_a_write_in_doubt(make_cluster):
    cluster = make_cluster(shards=1, replicas=0)
    gateway, node = cluster.add_gateway(hold_time=1, doubt_time=1), cluster.primary()
    with gateway.connect() as client:
        assert client.call("SET", "k", 1) == "OK"
        node.pause()
        assert client.call("SET", "k", 2).code == "INDOUBT"
        node.resume()
        wait_until(lambda: client.call("EXISTS", "k") == 1, "the shard to be back")
        assert [client.call("WAITAOF", 1, 0, 0) for _ in range(2)] == [[0, 0], [1, 0]]


def test_the_map_is_read_with_a_login_that_is_left_when_others_are_removed(guarded):
    gateway = guarded.add_gateway()
    with stranger(gateway) as first, stranger(gateway) as lasting, stranger(gateway) as last:
        for client, login in ((first, ("trips", "t")), (lasting, ("rides", "r")), (last, ("fares", "f"))):
            assert client.pipeline([("AUTH", *login), ("GET", "k")]) == ["OK", None]
        for node in guarded.nodes:
            assert node.call("ACL", "DELUSER", "fares", "trips") == 2
        fetched = gateway.metric("map_updates_total")
        wait_until(lambda: gateway.metric("map_updates_total") > fetched + 1, "new maps")


def test_a_client_that_does_not_read_does_not_keep_the_gateway_from_stopping(make_cluster):
    gateway = make_cluster(shards=1, replicas=0).add_gateway(hold_time=1)
    with gateway.connect() as client:
        assert client.call("SET", "large", "x" * 1_000_000) == "OK"
        transaction, sent = [("MULTI",), *[("GET", "large")] * 20, ("EXEC",)], 0

        def piled_up():
            """On a slow machine a transaction may outlast the hold time, and its refusal takes no room."""
            nonlocal sent
            if gateway.metric("requests_failed_total") == sent:
                client.send(*transaction)
                sent += 1
            return gateway.metric("memory_clients_bytes") > 2_000_000

        wait_until(piled_up, "replies to pile up")
        client.send(*transaction * 9)
        gateway.signal(15)
        assert gateway.wait_down(20) == 0


def test_subscribers_leave_descriptors_for_other_clients(make_cluster):
    cluster = make_cluster(replicas=0)
    gateway = cluster.add_gateway(start=False)
    gateway.spawn(
        [QUORATE, "gateway", f"--port={gateway.port}", f"--join={cluster.address}", "--hold-time=2"],
        preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_NOFILE, (120, 120)),
    )
    wait_until(lambda: gateway.call("PING") == "PONG", "the gateway")
    with contextlib.ExitStack() as stack:
        writer, *listeners = (stack.enter_context(gateway.connect()) for _ in range(41))
        assert all(client.call("PING") == "PONG" for client in (writer, *listeners))
        for listener in listeners:
            listener.send(("PSUBSCRIBE", "__key*"))
        assert {listener.read()[0] == "psubscribe" for listener in listeners} == {True}
        assert gateway.metric("links") <= 20 + len(cluster.nodes)
        assert [writer.call("INCR", cluster.key(shard)) for shard in range(3)] == [1, 1, 1]


def test_an_encrypted_key_is_refused_without_a_wait_for_its_pass_phrase(folder, ports):
    certificate, key = issue(folder, "gateway").values()
    locked = folder / "locked.key"
    subprocess.run(
        ["openssl", "pkey", "-in", key, "-out", locked, "-aes128", "-passout", "pass:word"], check=True
    )
    command = [QUORATE, "gateway", f"--port={ports.take()}", f"--join=127.0.0.1:{ports.take()}"]
    command += [f"--listen-cert-file={certificate}", f"--listen-key-file={locked}"]
    pipe = subprocess.PIPE
    with subprocess.Popen(command, stdin=pipe, stderr=pipe, text=True, start_new_session=True) as process:
        assert process.wait(20) == 1 and "is encrypted" in process.stderr.read()


def test_a_transaction_that_was_sent_behind_a_failed_watch_does_not_run(guarded):
    assert all(
        node.call("ACL", "SETUSER", "trips", "resetkeys", "~{a}open") == "OK" for node in guarded.nodes
    )
    with stranger(guarded.add_gateway()) as client:
        transaction = [("MULTI",), ("INCR", "{a}open"), ("EXEC",)]
        assert client.call("AUTH", "trips", "t") == "OK"
        watch, *_, result = client.pipeline([("WATCH", "{a}closed"), *transaction])
        assert watch.code == "NOPERM" and result is None
        assert client.pipeline(transaction)[-1] == [1]


def test_once_runs_a_script_by_its_hash_on_any_shard(make_cluster):
    cluster = make_cluster(replicas=0)
    script = "return redis.call('INCR', KEYS[1])"
    sha = hashlib.sha1(script.encode()).hexdigest()
    once = lambda shard, *run: ("ONCE", f"{cluster.key(shard)}token", 60000, *run, 1, cluster.key(shard))  # noqa: E731
    with cluster.add_gateway().connect() as client:
        assert client.call(*once(0, "EVAL", script)) == 1
        assert [client.call(*once(1, "EVALSHA", sha)) for _ in range(2)] == [1, 1]
        assert client.pipeline([("MULTI",), once(2, "EVALSHA", sha), ("EXEC",)])[-1] == [1]
        assert client.call("ONCE", "token", 60000, "EVALSHA").code == "ERR"


def test_wait_follows_a_write_whose_slot_has_moved(make_cluster):
    cluster = make_cluster(replicas=0)
    keys = [cluster.key(shard) for shard in (0, 2)]
    with cluster.add_gateway().connect() as client:
        assert client.pipeline([("SET", key, 1) for key in keys]) == ["OK", "OK"]
        cluster.run("reshard", cluster.address, "--shards", 2, "--yes")
        assert client.call("MGET", *keys) == ["1", "1"] and client.call("WAITAOF", 1, 0, 0) == [1, 0]
    assert all("cmdstat_waitaof" in cluster.primary(shard).info() for shard in (0, 1))


def change_user(cluster, *rules):
    assert all(node.call("ACL", "SETUSER", "trips", *rules) == "OK" for node in cluster.nodes)


def test_a_client_stays_logged_in_through_rotations_of_its_password(guarded):
    gateway = guarded.add_gateway()
    with stranger(gateway) as lasting:
        assert lasting.call("AUTH", "trips", "t") == "OK"
        for shard, (old, new) in enumerate([("t", "u"), ("u", "v")]):
            change_user(guarded, f">{new}")
            with stranger(gateway) as moved:
                assert moved.call("AUTH", "trips", new) == "OK"
                wait_until(lambda: gateway.metric("logins_being_checked") == 0, "the comparison")
            change_user(guarded, f"<{old}")
            key = guarded.key(shard)
            assert lasting.pipeline([("RPUSH", key, 1), ("BLPOP", key, 0)]) == [1, [key, "1"]]
        assert lasting.call("SUBSCRIBE", "trip:1")[0] == "subscribe"
        with stranger(gateway) as late:
            wait_until(lambda: late.call("AUTH", "trips", "t") != "OK", "the old password to be refused")


@pytest.mark.parametrize("event", ["crash", "kill", "deletion"])
def test_a_login_with_a_removed_password_outlasts_a_crash_but_can_be_thrown_out(make_cluster, event):
    cluster = make_cluster(shards=1)
    change_user(cluster, "on", ">t", ">u", "~*", "+@all")
    gateway = cluster.add_gateway()
    with stranger(gateway) as old, stranger(gateway) as new:
        assert old.pipeline([("AUTH", "trips", "t"), ("INCR", "k")]) == ["OK", 1]
        assert new.call("AUTH", "trips", "u") == "OK"
        wait_until(lambda: gateway.metric("logins_being_checked") == 0, "the comparison")
        wait_until(lambda: all("user=trips" in n.call("CLIENT", "LIST") for n in cluster.nodes), "links")
        change_user(cluster, "<t")
        if event == "crash":
            cluster.primary().kill()
            assert old.pipeline([("RPUSH", "list", 1), ("BLPOP", "list", 0)]) == [1, ["list", "1"]]
            return
        for node in cluster.nodes:
            node.call(
                *(("CLIENT", "KILL", "USER", "trips") if event == "kill" else ("ACL", "DELUSER", "trips"))
            )
            node.call("ACL", "SETUSER", "trips", "on", ">u", "~*", "+@all")
        wait_until(lambda: "WRONGPASS" in str(old.call("GET", "k")), "the login to end")
        assert old.socket.recv(1) == b""


def test_a_client_whose_password_was_replaced_outright_is_told_and_closed(guarded):
    gateway = guarded.add_gateway()
    with stranger(gateway) as old, stranger(gateway) as new:
        assert old.call("AUTH", "trips", "t") == "OK"
        change_user(guarded, "resetpass", ">u")
        assert new.call("AUTH", "trips", "u") == "OK"
        wait_until(lambda: gateway.metric("logins_being_checked") == 0, "the comparison")
        assert old.call("INCR", "k").code == "WRONGPASS" and old.socket.recv(1) == b""
        assert new.call("INCR", "k") == 1


def test_a_user_who_fills_the_stored_replies_does_not_stop_others_writes(guarded):
    key, node = guarded.key(0), guarded.primary(0)
    tag = lambda session: struct.pack("<5QH", session, 1, 1, 0, 1, key_slot(key))  # noqa: E731
    with stranger(node) as hog, stranger(guarded.add_gateway()) as client:
        assert hog.call("AUTH", "fares", "f") == client.call("AUTH", "trips", "t") == "OK"
        replies = hog.pipeline([("TAGGED", tag(session), "GET", key) for session in range(1, 100_002)])
        assert replies[-2] == [None] and replies[-1].code == "TRYAGAIN"
        assert client.call("INCR", key) == 1


def test_a_request_whose_client_hung_up_is_not_counted_as_failed(make_cluster):
    cluster = make_cluster(shards=1, replicas=0)
    gateway = cluster.add_gateway(hold_time=60)
    with gateway.connect() as client:
        assert client.call("INCR", "k") == 1
        cluster.primary().kill()
        client.send(("INCR", "k"))
        wait_until(lambda: gateway.metric("requests_waiting") == 1, "the request to wait")
        client.socket.settimeout(0.5)
        with pytest.raises(TimeoutError):
            client.read()
    wait_until(lambda: gateway.metric("requests_waiting") == 0, "it to be given up")
    assert (gateway.metric("requests_failed_total"), gateway.metric("requests_abandoned_total")) == (0, 1)


@pytest.mark.slow  # Under a sanitizer the first transaction can outlast the hold time.
def test_large_transactions_that_nobody_reads_pile_up_at_the_first_try(make_cluster):
    gateway = make_cluster(shards=1, replicas=0).add_gateway(hold_time=1)
    with gateway.connect() as client:
        assert client.call("SET", "large", "x" * 1_000_000) == "OK"
        client.send(*[("MULTI",), *[("GET", "large")] * 20, ("EXEC",)] * 10)
        wait_until(lambda: gateway.metric("memory_clients_bytes") > 2_000_000, "replies to pile up")
        gateway.signal(15)
        assert gateway.wait_down(20) == 0
