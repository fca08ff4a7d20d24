"""Each guard of a node tests what it claims to."""

import contextlib
import socket
import struct
import time
import urllib.request

import pytest
from harness import Connection, Error, quorate, wait_until
from test_live_changes import logs_in, refusal, setting, write
from test_revocation import ROOT, connect_as, define, is_stopped

FULL = "ERR max number of clients reached"


def test_a_reader_who_may_use_transactions_stores_no_token(make_cluster, folder):
    cluster = make_cluster(shards=1, replicas=0, env=ROOT)
    define(cluster, folder, "reader", "on ~* +@read +@connection +@transaction")
    with connect_as(cluster.primary(), "reader") as reader:
        assert reader.pipeline([("MULTI",), ("GET", "k"), ("EXEC",)])[2] == [None]
        assert reader.call("ONCE", "hold", 60000, "PING").code == "NOPERM"
    assert cluster.call("EXISTS", "hold") == 0


def test_once_checks_a_channel_as_a_channel_and_changes_no_connection(make_cluster, folder):
    cluster = make_cluster(shards=1, replicas=0, env=ROOT)
    define(cluster, folder, "app", "on ~{t}token* &{t}news +@all")
    with connect_as(cluster.primary(), "app") as app:
        assert app.call("ONCE", "{t}token1", 60000, "SPUBLISH", "{t}news", "x") == 0
        assert app.call("ONCE", "{t}token2", 60000, "SPUBLISH", "{t}token3", "x").code == "NOPERM"
        assert app.call("ONCE", "{t}other", 60000, "SPUBLISH", "{t}news", "x").code == "NOPERM"
        assert "not allowed" in app.call("ONCE", "{t}token4", 60000, "READONLY")
        assert "not allowed" in app.call("EVAL", "return redis.call('READONLY')", 0)


def test_hello_takes_no_longer_name_than_client_setname(make_cluster):
    with make_cluster(shards=1, replicas=0).primary().connect() as client:
        assert not isinstance(client.call("HELLO", 2, "SETNAME", "n" * 1024), Error)
        assert isinstance(client.call("HELLO", 2, "SETNAME", "m" * 1025), Error)
        assert client.call("CLIENT", "GETNAME") == "n" * 1024


@pytest.mark.parametrize(
    "sent",
    [b"PING\r\n" * 500_000, b"*10\r\n" + (b"$16000\r\n" + b"x" * 16000 + b"\r\n") * 3],
    ids=["unread", "half"],
)
def test_strangers_push_out_no_client_that_has_logged_in(make_cluster, sent):
    node = make_cluster(shards=1, replicas=0, env=ROOT, client_memory="8mb").primary()
    with contextlib.ExitStack() as stack:
        strangers = [
            stack.enter_context(socket.socket()) for _ in range(60 if sent.startswith(b"PING") else 200)
        ]
        for stranger in strangers:
            stranger.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
            stranger.connect((node.host, node.port))
            stranger.setblocking(False)
        client = stack.enter_context(node.connect())
        left = dict.fromkeys(strangers, memoryview(sent))
        for _ in range(20):
            for stranger in strangers:
                with contextlib.suppress(OSError):
                    left[stranger] = left[stranger][stranger.send(left[stranger][:100_000]) :]
            assert client.call("SET", "k", "x" * 3_000_000) == "OK"


def fill_seats(stack, count, connect):
    seated = []

    def take_seat():
        with contextlib.suppress(ConnectionError):
            client = stack.enter_context(connect())
            seated.extend([client] if client.call("PING") != FULL else [])
        return len(seated) == count

    wait_until(take_seat, "every seat to be taken")


def test_a_reserved_seat_is_for_those_who_may_operate_and_serves_no_key(make_cluster, folder):
    cluster = make_cluster(shards=1, replicas=0, env=ROOT, maxclients=10)
    define(cluster, folder, "app", "on ~* +@all -@dangerous")
    node = cluster.primary()
    with contextlib.ExitStack() as stack:
        stack.enter_context(connect_as(node, "app"))  # It has its share.
        fill_seats(stack, 9, node.connect)
        for _ in range(40):
            app = stack.enter_context(Connection(node.host, node.port))
            replies = app.pipeline([("AUTH", "app", "app"), ("ROLE",), ("GET", "k")])
            assert replies[1].code == "NOPERM" and replies[2] == FULL
        with node.connect() as operator:
            assert operator.pipeline([("ROLE",), ("GET", "k")])[1] == FULL
        assert urllib.request.urlopen(f"http://{node.address}/live", timeout=30).status == 200


def test_a_user_without_rights_holds_little_memory_and_keeps_no_one_out(make_cluster, folder):
    cluster = make_cluster(shards=1, replicas=0, env=ROOT, maxclients=10)
    define(cluster, folder, "nobody", "on -@all")
    node = cluster.primary()
    with contextlib.ExitStack() as stack:
        nobody = stack.enter_context(connect_as(node, "nobody"))
        stamp = int(time.time() * 1000)
        tags = [struct.pack("<5QH", 7, sequence, 1, 0, stamp, 0xFFFF) for sequence in range(1, 10_000)]
        assert nobody.pipeline([("TAGGED", tag, "x" * 120, "y" * 60) for tag in tags])[-1][:8] == "TRYAGAIN"
        assert int(node.info()["gateway_reply_bytes"]) < 1_100_000
        fill_seats(stack, 9, lambda: connect_as(node, "nobody"))
        assert node.call("SET", "k", 1) == "OK"


def test_a_user_who_fills_the_node_gives_way_to_another_up_to_its_share(make_cluster, folder):
    cluster = make_cluster(shards=1, replicas=0, env=ROOT, maxclients=48)
    define(cluster, folder, "reader", "on ~* +get +ping")
    define(cluster, folder, "trips", "on ~* +@all -@dangerous")
    node = cluster.primary()
    with contextlib.ExitStack() as stack:

        def arrive(user):
            client = stack.enter_context(Connection(node.host, node.port))
            return client, client.pipeline([("AUTH", user, user), ("GET", "k")])[1]

        readers = []
        while len(readers) < 48:
            readers.append(wait_until(lambda: (new := arrive("reader"))[1] != FULL and new[0], "a seat"))
        assert arrive("reader")[1] == FULL
        time.sleep(0.01)  # The seats are counted anew.
        trips = [arrive("trips") for _ in range(4)]
        assert [reply for _, reply in trips] == [None, None, None, FULL]
        assert arrive("reader")[1] == FULL
        assert [client.call("SET", "k", 1) for client, _ in trips[:3]] == ["OK"] * 3
        assert [is_stopped(client, "PING") for client in readers] == [True] * 3 + [False] * 45


def test_a_user_who_fills_the_reserved_seats_keeps_no_other_out(make_cluster, folder):
    cluster = make_cluster(shards=1, replicas=0, env=ROOT, maxclients=10)
    define(cluster, folder, "watcher", "on +ping +role")
    node = cluster.primary()
    with contextlib.ExitStack() as stack:
        fill_seats(stack, 10, lambda: connect_as(node, "watcher"))
        roles = []
        for _ in range(50):
            client = stack.enter_context(Connection(node.host, node.port))
            roles.append(client.pipeline([("AUTH", "watcher", "watcher"), ("ROLE",)])[1])
        assert roles[32:] == [FULL] * 18 and FULL not in roles[:32]
        assert node.call("SET", "k", 1) == "OK"


def test_a_second_login_takes_no_second_share(make_cluster, folder):
    cluster = make_cluster(shards=1, replicas=0, maxclients=32)
    for user in "trips", "reader":
        define(cluster, folder, user, "on +ping")
    node = cluster.primary()
    with contextlib.ExitStack() as stack:
        trips = []
        fill_seats(stack, 32, lambda: trips.append(connect_as(node, "trips")) or trips[-1])
        trips = [client for client in trips if not is_stopped(client, "PING")]
        for _ in range(12):
            time.sleep(0.01)  # The seats are counted anew.
            client = stack.enter_context(Connection(node.host, node.port))
            with contextlib.suppress(ConnectionError):
                client.pipeline([("PING",), ("AUTH", "reader", "reader")])
        assert sum(is_stopped(client, "PING") for client in trips) == 2


def test_the_environment_outranks_the_file(make_cluster, folder):
    config = write(folder / "conf", f"password-file {write(folder / 'old', 'old')}\nevictable-keys *\n")
    env = {"QUORATE_PASSWORD": "new", "QUORATE_EVICTABLE_KEYS": ""}
    node = make_cluster(shards=1, replicas=0, env=env, config=config).primary()
    assert logs_in(node, "default", "new") and not logs_in(node, "default", "old")
    assert setting(node, "evictable-keys") == ""


@pytest.mark.parametrize(
    ("flags", "said"),
    [(["--tls-auth-clients", "yes"], "needs tls"), (["--maxmemory", "0.5"], "must be a size")],
)
def test_a_setting_that_would_guard_nothing_stops_the_node(folder, ports, flags, said):
    done = quorate("node", "--dir", folder, "--port", ports.take(), *flags, check=False, timeout=30)
    assert done.returncode != 0 and said in done.stderr


def test_a_change_may_not_take_from_its_caller_what_the_tool_needs(make_cluster):
    cluster = make_cluster(shards=1, replicas=0, env=ROOT)
    for rules in "-@dangerous +acl", "-quorate|node", "-acl|list", "-acl|shared":
        assert "lock you out" in refusal(cluster, "user", cluster.address, "default", "--", rules)
    cluster.run("user", cluster.address, "default", "--", "-flushall")
    cluster.run("user", cluster.address, "default", "--reset")


@pytest.mark.parametrize("first", [("MULTI",), ("WATCH", "k")])
def test_a_gateway_that_refuses_multi_runs_nothing_behind_it(make_cluster, first):
    cluster = make_cluster(shards=1, replicas=0)
    node, gateway = cluster.primary(), cluster.add_gateway(start=False, hold_time=1)
    node.pause()
    gateway.start(wait=False)
    wait_until(lambda: "quorate_gateway" in gateway.http("/metrics"), "the gateway to listen")
    with gateway.connect() as client:
        client.send(first, *[("INCR", "k")] * 50)
        assert client.read().code == "TRYAGAIN"
        node.resume()
        with pytest.raises(ConnectionError):
            client.read()
    assert cluster.call("GET", "k") is None


def test_an_acl_file_does_not_open_a_node_that_listens_beyond_loopback(folder, ports):
    acl = write(folder / "acl", "user default on nopass ~* &* +@all\n")
    flags = ["--dir", folder / "node", "--port", ports.take(), "--bind", "0.0.0.0", "--acl-file", acl]
    done = quorate("node", *flags, env=ROOT | {"QUORATE_CLUSTER_SECRET": "s" * 20}, check=False, timeout=30)
    assert done.returncode == 1 and "may not be nopass" in done.stderr


def test_a_list_of_evictable_keys_may_have_commas(make_cluster):
    node = make_cluster(shards=1, replicas=0, evictable_keys=r"a:*, b\,c:*").primary()
    assert setting(node, "evictable-keys") == r"a:* b\,c:*"
    for name in "evictable-keys", "never-shed":
        assert "comma with no space" in str(node.call("CONFIG", "SET", name, "cache:*,tile:*"))
