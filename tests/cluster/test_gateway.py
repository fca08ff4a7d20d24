"""What a gateway carries. To any client it is one server that has every key."""

import contextlib
import socket
import ssl
import struct
import subprocess
import time

import pytest
import redis
from harness import QUORATE, Connection, quorate, wait_until
from test_certificates import issue


@pytest.fixture
def cluster(make_cluster):
    return make_cluster(replicas=0)


@pytest.fixture
def gateway(cluster):
    return cluster.add_gateway()


@pytest.fixture
def client(gateway):
    with gateway.connect() as connection:
        yield connection


def blocked(cluster):
    return sum(int(node.info("clients")["blocked_clients"]) for node in cluster.awake())


@pytest.mark.parametrize("io", ["epoll", "auto"])
def test_plain_and_cluster_clients_reach_every_key(cluster, io):
    gateway = cluster.add_gateway(io=io)
    plain, clustered = redis.Redis(port=gateway.port), redis.RedisCluster("127.0.0.1", gateway.port)
    assert all(plain.set(f"k{n}", n) for n in range(100))
    assert [int(clustered.get(f"k{n}")) for n in range(100)] == list(range(100))
    assert [node.port for node in clustered.get_nodes()] == [gateway.port]
    assert all(node.call("DBSIZE") > 10 for node in cluster.nodes) and plain.dbsize() == 100
    assert plain.info()["tcp_port"] == gateway.port
    wait_until(lambda: plain.info().get("db0", {}).get("keys") == 100, "the keys of every shard")
    large = b"x" * 20_000_000
    assert plain.set("large", large) and plain.get("large") == large


def test_a_pipeline_keeps_its_order(client):
    commands, expected = [], []
    for n in range(1, 3000):
        key = f"k{n % 7}"
        commands += [("GET", key), ("SET", key, n), ("PING",), ("INCR", key), ("GET", key)]
        expected += [str(n - 6) if n > 7 else None, "OK", "PONG", n + 1, str(n + 1)]
    client.send(*commands)
    assert [client.read() for _ in commands] == expected


def test_each_client_gets_its_own_protocol_and_errors(gateway, client):
    with gateway.connect() as modern:
        assert modern.call("HELLO", 3, "SETNAME", "fares")["proto"] == 3
        assert modern.call("HSET", "h", "a", 1) == 1
        assert modern.call("HGETALL", "h") == {"a": "1"} and client.call("HGETALL", "h") == ["a", "1"]
        assert "name=fares" in client.call("CLIENT", "LIST")
        assert modern.call("RESET") == "RESET" and modern.call("HGETALL", "h") == ["a", "1"]
    assert client.call("INCR", "h").code == "WRONGTYPE"
    assert "unknown command" in client.call("NONSENSE") and "wrong number" in client.call("GET")
    for command in (
        ["TAGGED", "x" * 42, "INCR", "k"],
        ["CLIENT", "REPLY", "OFF"],
        ["BGSAVE"],
    ):
        assert "does not carry" in client.call(*command)
    assert client.call("EVAL_RO", "return redis.error_reply('MOVED 1 a:1')", 1, "h") == "MOVED 1 a:1"
    assert [client.call("ONCE", "{k}t", 9000, "INCR", "{k}n") for _ in range(2)] == [1, 1]
    client.socket.sendall(b'SET inline "a b"\r\nGET inline\r\n*1\r\n$x\r\n')
    assert [client.read(), client.read(), client.read().code] == ["OK", "a b", "ERR"]
    assert client.socket.recv(1) == b""


def test_a_client_that_closes_its_end_still_gets_its_replies(client):
    client.send(*[("INCR", f"k{n % 50}") for n in range(5000)])
    client.socket.shutdown(socket.SHUT_WR)
    assert [client.read() for _ in range(5000)][-1] == 100 and client.socket.recv(1) == b""


def test_commands_span_slots_and_shards(client):
    keys = [f"k{n}" for n in range(2000)]
    client.pipeline(("SET", key, key) for key in keys)
    assert client.call("MGET", "k1", "none", "k2", "k1") == ["k1", None, "k2", "k1"]
    assert client.call("MGET", *keys) == keys
    assert client.call("EXISTS", "k1", "k2", "k1", "none") == 3 == client.call("TOUCH", "k1", "k2", "k3")
    assert sorted(client.call("KEYS", "*")) == sorted(keys) and client.call("RANDOMKEY") in keys
    seen, cursor = [], None
    while cursor != "0":
        cursor, batch = client.call("SCAN", cursor or 0, "COUNT", 50)
        seen += batch
    assert sorted(seen) == sorted(keys)
    assert client.call("SCAN", 0, "MATCH", "k77") == ["0", ["k77"]]
    assert client.call("MSET", "k1", 1, "k2", 2).code == client.call("RENAME", "k1", "k2").code == "CROSSSLOT"
    assert client.call("DEL", "k1", "k2", "none") == client.call("UNLINK", "k3", "k4") == 2
    assert client.pipeline([("SET", "a", 1), ("FLUSHALL",), ("SET", "b", 1), ("DBSIZE",)])[1:] == [
        "OK",
        "OK",
        1,
    ]


def test_transactions_and_watches(gateway, client):
    def transaction(*commands):
        return client.pipeline([("MULTI",), *commands, ("EXEC",)])[-1]

    assert transaction(("INCR", "{a}1"), ("PING",), ("GET", "{a}1")) == [1, "PONG", "1"]
    assert transaction() == [] and transaction(("INCR", "a"), ("INCR", "b")).code == "CROSSSLOT"
    for bad in (["NONSENSE"], ["HELLO", 3], ["SUBSCRIBE", "c"], ["DBSIZE"], ["DEL", "a", "b"]):
        assert transaction(("INCR", "{a}1"), bad).code == "EXECABORT"
    assert client.call("WATCH", "{a}1") == "OK" and transaction(("INCR", "{a}1")) == [2]
    assert client.call("WATCH", "{a}1") == "OK" and gateway.call("INCR", "{a}1") == 3
    assert transaction(("INCR", "{a}1")) is None
    # A watch that was dropped must not bear on a later transaction.
    assert client.pipeline([("WATCH", "{a}1"), ("UNWATCH",), ("INCR", "{a}1")]) == ["OK", "OK", 4]
    assert client.call("WATCH", "{a}2") == "OK" and transaction(("INCR", "{a}1")) == [5]
    assert client.call("WATCH", "a") == "OK" and client.call("WATCH", "b").code == "CROSSSLOT"
    assert transaction(("INCR", "a")) == [1]


def test_open_watches_take_no_links(gateway, client):
    assert client.call("INCR", "{a}0") == 1
    with contextlib.ExitStack() as stack:
        watchers = [stack.enter_context(gateway.connect()) for _ in range(100)]
        assert all(
            watcher.call("WATCH", f"{{a}}{number % 2}") == "OK" for number, watcher in enumerate(watchers)
        )
        assert gateway.metric("links") < 20 and client.call("INCR", "{a}0") == 2
        results = [watcher.pipeline([("MULTI",), ("INCR", "{a}n"), ("EXEC",)])[-1] for watcher in watchers]
        assert results[0::2] == [None] * 50 and results[1::2] == [[count] for count in range(1, 51)]


def test_a_watched_transaction_with_a_large_reply_runs(client):
    large = "x" * 300_000
    assert client.pipeline([("SET", "{k}large", large), ("WATCH", "{k}n")]) == ["OK", "OK"]
    assert client.pipeline([("MULTI",), ("INCR", "{k}n"), ("GET", "{k}large"), ("EXEC",)])[-1] == [1, large]


def test_a_node_hears_that_the_clients_of_a_busy_link_are_independent(cluster, gateway):
    for count in range(1, 200, 20):
        with contextlib.ExitStack() as stack:
            clients = [stack.enter_context(gateway.connect()) for _ in range(20)]
            assert all(client.call("PING") == "PONG" for client in clients)
            time.sleep(0.01)
            assert [client.call("INCR", cluster.key(0)) for client in clients] == [*range(count, count + 20)]
    assert cluster.primary().info()["cmdstat_gateway|pace"].startswith("calls=1,")


def test_scripts_and_functions_work_on_every_shard(cluster, client):
    keys = [cluster.key(shard) for shard in range(3)]
    sha = client.call("SCRIPT", "LOAD", "return redis.call('incr', KEYS[1])")
    assert [client.call("EVALSHA", sha, 1, key) for key in keys] == [1, 1, 1]
    assert client.call("SCRIPT", "EXISTS", sha, "0" * 40) == [1, 0]
    assert client.call("SCRIPT", "FLUSH") == "OK" and client.call("EVALSHA", sha, 1, "k").code == "NOSCRIPT"
    assert client.call("EVAL", "return redis.call('incr', KEYS[1])", 1, keys[0]) == 2
    assert client.pipeline(("EVALSHA", sha, 1, key) for key in keys) == [3, 2, 2]
    library = (
        "#!lua name=l\nredis.register_function('get', function(keys) return redis.call('get', keys[1]) end)"
    )
    assert client.call("FUNCTION", "LOAD", library) == "l"
    assert [client.call("FCALL", "get", 1, key) for key in keys] == ["3", "2", "2"]


def test_blocking_commands_hold_up_no_other_client(cluster, gateway, client):
    assert client.call("BLPOP", "q", 0.01) is None and "negative" in client.call("BLPOP", "q", -1)
    client.call("XADD", "s", "1-1", "f", "old")
    with gateway.connect() as popper, gateway.connect() as reader:
        popper.send(("BLPOP", "q", 0), ("LLEN", "q"))
        reader.send(("XREAD", "BLOCK", 0, "STREAMS", "s", "$"))
        wait_until(lambda: blocked(cluster) == 2, "two blocked clients")
        assert client.pipeline([("RPUSH", "q", "a", "b"), ("XADD", "s", "2-1", "f", "new")]) == [2, "2-1"]
        assert [popper.read(), popper.read()] == [["q", "a"], 1]
        assert reader.read() == [["s", [["2-1", ["f", "new"]]]]]
        popper.send(("BLPOP", "gone", 0))
        wait_until(lambda: blocked(cluster) == 1, "a blocked client")
    wait_until(lambda: blocked(cluster) == 0, "the node to forget a client that has gone")
    assert client.pipeline([("RPUSH", "gone", "a"), ("LLEN", "gone")]) == [1, 1]
    assert client.call("WAIT", 0, 0) == 0 and client.call("WAITAOF", 1, 0, 0) == [1, 0]


@pytest.mark.parametrize("protocol", [2, 3])
def test_subscribers_hear_from_every_shard(cluster, gateway, client, protocol):
    channels = [cluster.key(shard) for shard in range(3)]
    with gateway.connect() as listener:
        listener.call("HELLO", protocol)
        listener.send(("SUBSCRIBE", "news"), ("PSUBSCRIBE", "n*"), ("SSUBSCRIBE", *channels))
        assert [listener.read()[2] for _ in range(5)] == [1, 2, 1, 2, 3]
        assert client.call("PUBSUB", "NUMSUB", "news", "none") == ["news", 1, "none", 0]
        assert client.call("PUBLISH", "news", "a") == 2
        assert [listener.read(), listener.read()] == [
            ["message", "news", "a"],
            ["pmessage", "n*", "news", "a"],
        ]
        for channel in channels:
            assert client.call("SPUBLISH", channel, "b") == 1 and listener.read() == [
                "smessage",
                channel,
                "b",
            ]
        assert listener.call("PING") == (["pong", ""] if protocol == 2 else "PONG")
        assert listener.call("UNSUBSCRIBE") == ["unsubscribe", "news", 1]
        cluster.nodes[0].call("PUBLISH", "news", "c")
        assert listener.read() == ["pmessage", "n*", "news", "c"]
    wait_until(lambda: client.call("PUBSUB", "NUMPAT") == 0, "the subscription to end with its client")


def test_the_nodes_judge_each_user_and_the_gateway_needs_no_login(make_cluster, folder):
    (folder / "acl").write_text("user trips on >secret ~trip:* &trip:* +@read +@write +subscribe\n")
    cluster = make_cluster(replicas=0, acl_file=folder / "acl", env={"QUORATE_PASSWORD": "root-secret"})
    gateway = cluster.add_gateway()
    with Connection(gateway.host, gateway.port) as app:
        assert {app.call(*c).code for c in (["PING"], ["GET", "k"], ["HELLO", 3], ["CLIENT", "LIST"])} == {
            "NOAUTH"
        }
        assert app.call("AUTH", "trips", "guess").code == app.call("AUTH", "", "").code == "WRONGPASS"
        assert app.pipeline([("AUTH", "trips", "secret"), ("INCR", "trip:1")]) == ["OK", 1]
        assert app.call("INCR", "fare:1").code == app.call("SUBSCRIBE", "trip:1", "fare:1").code == "NOPERM"
        assert app.call("FLUSHALL") == "OK" and app.call("INFO").code == "NOPERM"
        # It may not run transactions, and the commands in one must not run singly either.
        assert app.pipeline([("MULTI",), ("INCR", "trip:1"), ("EXEC",)])[-1].code == "EXECABORT"
        assert app.call("GET", "trip:1") is None
        assert gateway.call("INCR", "fare:1") == 1 and "user=trips" not in gateway.call("CLIENT", "LIST")
    assert "secret" not in gateway.log() + gateway.http("/metrics")


def test_tls_on_both_sides(make_cluster, folder):
    issue(folder, "root", authority=True)
    files, authority = issue(folder, "node", "root"), folder / "root.pem"
    env = {"QUORATE_TLS_CA_FILE": str(authority)}
    cluster = make_cluster(1, 0, start=False, env=env, tls="all", tls_ca_file=authority, **files)
    cluster.tls = ssl.create_default_context(cafile=authority)
    cluster.start()
    cluster.create(1, 0)
    listening = {"listen_cert_file": files["tls_cert_file"], "listen_key_file": files["tls_key_file"]}
    gateway = cluster.add_gateway(start=False, tls_ca_file=authority, listen_ca_file=authority, **listening)
    gateway.tls = ssl.create_default_context(cafile=authority)
    gateway.tls.load_cert_chain(*files.values())
    gateway.start()
    value = "v" * 3_000_000
    assert gateway.call("SET", "k", value) == "OK" and gateway.call("GET", "k") == value
    with pytest.raises(OSError), Connection(gateway.host, gateway.port, tls=cluster.tls) as stranger:
        stranger.call("PING")

    issue(folder, "other", authority=True)
    distrustful = cluster.add_gateway(start=False, tls_ca_file=folder / "other.pem")
    distrustful.start(wait=False)
    wait_until(lambda: "TLS: unable to get local issuer" in distrustful.log(), "the cause in the log")


def test_a_unix_socket_outlives_a_crash(cluster, folder):
    gateway = cluster.add_gateway(unix_socket=folder / "socket")
    assert redis.Redis(unix_socket_path=str(folder / "socket")).incr("k") == 1
    gateway.kill()
    gateway.start()
    assert redis.Redis(unix_socket_path=str(folder / "socket")).incr("k") == 2


def test_bad_options_are_refused(ports, folder):
    (folder / "file").write_text("precious")
    for options, message in (
        (["--bind", "0.0.0.0"], "needs a cluster with a password"),
        (["--join", "nowhere"], "expected HOST:PORT"),
        (["--listen-cert-file", "x"], "needs both"),
        (["--unix-socket", folder / "file"], "already in use"),
    ):
        done = quorate(
            "gateway", "--port", ports.take(), "--join", f"127.0.0.1:{ports.take()}", *options, check=False
        )
        assert done.returncode == 1 and message in done.stderr
    assert (folder / "file").read_text() == "precious"


def test_clients_that_do_not_read_are_closed_and_the_others_go_on(cluster):
    gateway = cluster.add_gateway(memory=32, maxclients=20)
    assert gateway.call("SET", "large", "x" * 1_000_000) == "OK"
    hoarders = [gateway.connect() for _ in range(8)]
    for hoarder in hoarders:
        hoarder.send(("MULTI",), *[("GET", "large")] * 50, ("EXEC",))  # Several replies would wait for it.
    wait_until(lambda: gateway.metric("clients_closed_for_memory_total") >= 8, "the hoarders to be closed")
    assert gateway.call("STRLEN", "large") == 1_000_000
    wait_until(lambda: gateway.metric("memory_clients_bytes") < 1_000_000, "their memory to be free")
    assert all(node.info()["evicted_clients"] == "0" for node in cluster.nodes)
    crowd = [gateway.connect() for _ in range(21)]
    assert "max number of clients" in crowd[-1].call("PING")


def test_a_pipeline_of_large_replies_goes_at_its_readers_pace(cluster):
    gateway = cluster.add_gateway(memory=100)
    with gateway.connect() as client:
        assert client.call("SET", "large", "x" * 1_000_000) == "OK"
        client.send(*[("GET", "large")] * 400)
        assert all(len(client.read()) == 1_000_000 for _ in range(400))


def test_sigterm_answers_all_that_was_read(cluster, gateway):
    stalled = cluster.primary(0)
    with gateway.connect() as writer, gateway.connect() as popper:
        key = cluster.key(0)
        assert writer.call("INCR", key) == 1
        popper.send(("BLPOP", cluster.key(1), 0))
        wait_until(lambda: blocked(cluster) == 1, "a blocked client")
        stalled.pause()
        read = gateway.metric("commands_total")
        writer.send(*[("INCR", key)] * 10)
        wait_until(lambda: gateway.metric("commands_total") == read + 10, "the gateway to read the writes")
        gateway.signal(15)
        assert popper.socket.recv(1) == b""
        stalled.resume()
        assert [writer.read() for _ in range(10)] == list(range(2, 12)) and writer.socket.recv(1) == b""
    assert gateway.wait_down() == 0


def test_up_runs_a_gateway_until_it_is_stopped(folder, ports):
    port = ports.take(4)
    command = [
        QUORATE,
        "up",
        "--shards=3",
        "--replicas=0",
        f"--port={port}",
        f"--gateway={port + 3}",
        "--dir",
        folder / "c",
    ]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as up:
        try:
            assert any(f"redis-cli -p {port + 3}" in line for line in up.stdout)
            assert redis.Redis(port=port + 3).mget("a", "b", "c") == [None] * 3
        finally:
            up.terminate()
    with pytest.raises(ConnectionRefusedError):
        socket.create_connection(("127.0.0.1", port + 3))


def test_status_counts_the_gateways(make_cluster):
    cluster = make_cluster(shards=1)
    gateways = [cluster.add_gateway() for _ in range(2)]
    wait_until(lambda: "2 gateways are connected" in cluster.run("status", cluster.address).stdout, "both")
    gateways[0].kill()
    wait_until(lambda: all(node.admin("STATUS")["gateways"] == 1 for node in cluster.nodes), "one to be left")


def test_a_tagged_command_that_would_answer_later_stores_a_whole_reply(make_cluster):
    tag = struct.pack("<5QH", 7, 1, 1, 0, 1, 0xFFFF)
    with make_cluster(shards=1, replicas=0).primary().connect() as link:
        assert [link.call("TAGGED", tag, "WAIT", 1, 50) for _ in range(2)] == [[0], [0]]


def test_a_full_gateway_turns_clients_away_and_still_answers_health_checks(cluster):
    gateway = cluster.add_gateway(maxclients=2)
    wait_until(lambda: gateway.metric("clients") <= 1, "the harness's connections to close")
    with contextlib.ExitStack() as stack:
        seated = [stack.enter_context(gateway.connect()) for _ in range(2)]
        assert [client.call("PING") for client in seated] == ["PONG"] * 2
        silent = [stack.enter_context(gateway.connect()) for _ in range(40)]
        assert gateway.metric("clients") == 2
        assert "max number of clients" in stack.enter_context(gateway.connect()).call("PING")
        assert {client.socket.recv(1) for client in silent} == {b""}


def test_the_first_command_for_every_shard_waits_for_the_map(make_cluster):
    cluster = make_cluster(replicas=0, env={"QUORATE_PASSWORD": "secret"})
    gateway = cluster.add_gateway()
    with Connection(gateway.host, gateway.port) as client:
        assert client.pipeline([("AUTH", "secret"), ("DBSIZE",)]) == ["OK", 0]
