"""What a gateway keeps for a connection, as its login changes, its commands fail and the gateway stops."""

import contextlib
import hashlib
import resource
import subprocess

import pytest
from harness import QUORATE, Connection, wait_until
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
        client.send(("SSUBSCRIBE", live, dead))
        wait_until(lambda: publisher.call("SPUBLISH", live, "early") == 1, "half of the subscription")
        assert client.read().code == "TRYAGAIN"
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
        client.send(*[("GET", "large")] * 200)
        wait_until(lambda: gateway.metric("memory_clients_bytes") > 2_000_000, "replies to pile up")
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
        assert {listener.read()[0] == "psubscribe" for listener in listeners} == {True, False}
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
