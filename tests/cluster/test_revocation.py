"""A user who is deleted or turned off, or a password that is removed, stops working everywhere."""

import contextlib
import hmac
import json
import os
import socket
import struct
import time

import pytest
from harness import PATIENT, Connection, Error, wait_until
from harness.connection import key_slot
from test_live_changes import logs_in, refusal, setting, write

ROOT = {"QUORATE_PASSWORD": "root"}


def define(cluster, folder, name, rules="on ~* &* +@all"):
    """Its password is its name."""
    cluster.run("user", cluster.address, name, rules, "--add-password-file", write(folder / name, name))


def connect_as(server, user):
    connection = Connection(server.host, server.port)
    assert connection.call("AUTH", user, user) == "OK"
    return connection


def is_stopped(connection, *command):
    try:
        return isinstance(connection.call(*command), Error)
    except ConnectionError:
        return True


def tag(sequence, key, session=77):
    return struct.pack("<5QH", session, sequence, 1, 0, int(time.time() * 1000), key_slot(key))


def test_a_session_is_of_no_use_to_another_user_on_any_copy(make_cluster, folder):
    cluster = make_cluster(shards=1, env=ROOT)
    define(cluster, folder, "app")
    define(cluster, folder, "nobody", "on -@all")
    cluster.call("SET", "k", "secret")
    with connect_as(cluster.primary(), "app") as app:
        assert app.call("TAGGED", tag(1, "k"), "GETDEL", "k") == ["secret"]

    def assert_guarded():
        cluster.call("SET", "ready", 1)
        with connect_as(cluster.primary(), "nobody") as nobody:
            for sequence in 1, 2:
                assert nobody.call("TAGGED", tag(sequence, "k"), "GATEWAY", "CANCEL").code == "NOPERM"
        with connect_as(cluster.primary(), "app") as app:
            assert app.call("TAGGED", tag(1, "k"), "GETDEL", "k") == ["secret"]

    assert_guarded()
    old = cluster.primary()
    old.kill()
    cluster.wait_for_heir(0, old)
    assert_guarded()
    for node in cluster.awake():
        node.call("BGSAVE")
        wait_until(lambda node=node: "rdb_bgsave_in_progress:0" in node.call("INFO"))
    cluster.stop()
    cluster.start()
    cluster.wait_healthy()
    assert_guarded()


def test_a_node_that_is_cut_off_lists_no_keys_and_keeps_no_change(make_cluster, folder):
    cluster = make_cluster(shards=1, env=ROOT)
    define(cluster, folder, "gone")
    cluster.call("SET", "k", "secret")
    away = cluster.replicas()[0]
    others = [node for node in cluster.nodes if node is not away]
    with connect_as(away, "gone") as client:
        wait_until(lambda: client.call("CLUSTER", "GETKEYSINSLOT", key_slot("k"), 9) == ["k"])
    away.kill()
    cluster.run("user", cluster.address, "gone", "--delete")
    for node in others:
        node.pause()
    away.start()

    attempts = [
        ("CLUSTER", "GETKEYSINSLOT", key_slot("k"), 9),
        ("SLOWLOG", "GET"),
        ("QUORATE", "HOTKEYS"),
        ("ACL", "SETUSER", "default", ">gone"),
        ("ACL", "SHARE", "gone", 99, "SET", "on", ">gone", "+@all"),
        ("CONFIG", "SET", "maxclients", 77),
    ]
    clients = [connect_as(away, "gone") for _ in attempts]
    for client, attempt in zip(clients, attempts):
        client.send(attempt)
    for client, attempt in zip(clients, attempts):
        with client:
            assert isinstance(client.read(), Error), attempt
    assert away.admin("STATUS")["shards"]
    assert "recover" in cluster.run("recover", away.address, input="no\n", check=False).stdout.lower()

    for node in others:
        node.resume()
    wait_until(lambda: not logs_in(away, "gone", "gone"), "the deletion to arrive")
    assert not logs_in(away, "default", "gone") and setting(away, "maxclients") != "77"


def test_a_change_that_was_called_done_outranks_one_that_reached_a_single_node(make_cluster, folder):
    cluster = make_cluster(shards=1, env=ROOT)
    define(cluster, folder, "app")
    cluster.run("set", cluster.address, "maxclients", 500)
    away = cluster.replicas()[0]
    [(_, user_version, rules)] = away.call("ACL", "SHARED")
    [(_, setting_version, _)] = away.call("CONFIG", "SHARED")
    with away.connect() as client:
        replies = client.pipeline(
            [
                ("ACL", "SHARE", "app", user_version + 1, "SET", *rules.split(), "-keys"),
                ("CONFIG", "SHARE", "maxclients", setting_version + 1, "SET", 900),
            ]
        )
        assert not any(isinstance(reply, Error) for reply in replies)
    away.kill()
    cluster.run("user", cluster.address, "app", "--delete")
    cluster.run("set", cluster.address, "maxclients", 600)
    away.start()
    cluster.wait_healthy()
    wait_until(lambda: len({str(node.call("CONFIG", "SHARED")) for node in cluster.nodes}) == 1)
    assert not any(logs_in(node, "app", "app") for node in cluster.nodes)
    assert {setting(node, "maxclients") for node in cluster.nodes} == {"600"}


@pytest.mark.parametrize("change", ["off", "--delete"])
def test_open_connections_stop_with_their_user(make_cluster, folder, change):
    cluster = make_cluster(shards=1, env=ROOT)
    define(cluster, folder, "app")
    gateway = cluster.add_gateway(password_file=write(folder / "root", "root"))
    with contextlib.ExitStack() as stack:
        servers = [cluster.primary(), gateway]
        writers = [stack.enter_context(connect_as(server, "app")) for server in servers]
        listeners = [stack.enter_context(connect_as(server, "app")) for server in servers]
        assert all(writer.call("SET", "k", 1) == "OK" for writer in writers)
        assert all(listener.call("SUBSCRIBE", "news")[2] == 1 for listener in listeners)
        cluster.run("user", cluster.address, "app", change)
        cluster.call("PUBLISH", "news", "secret")
        assert all(is_stopped(writer, "SET", "k", 2) for writer in writers)
        for listener in listeners:
            with pytest.raises(ConnectionError):
                assert isinstance(listener.read(), Error)
                listener.read()
    assert cluster.call("GET", "k") == "1"


@pytest.mark.parametrize("change", ["off", "--delete"])
def test_a_client_that_is_blocked_at_a_gateway_stops_with_its_user(make_cluster, folder, change):
    cluster = make_cluster(shards=1, env=ROOT)
    define(cluster, folder, "app")
    with connect_as(cluster.add_gateway(doubt_time=60), "app") as worker:
        worker.send(("BLPOP", "q", 0))
        wait_until(lambda: cluster.primary().info()["blocked_clients"] == "1", "the wait")
        cluster.run("user", cluster.address, "app", change)
        assert isinstance(worker.read(), Error)
        with pytest.raises(ConnectionError):
            worker.read()


def test_a_removed_password_opens_no_connection_and_ends_none(make_cluster, folder):
    cluster = make_cluster(shards=2, env=ROOT)
    define(cluster, folder, "app")
    cluster.run("user", cluster.address, "app", "--add-password-file", write(folder / "new", "new"))
    gateway = cluster.add_gateway(password_file=write(folder / "root", "root"))
    key = cluster.key(0)
    with connect_as(gateway, "app") as through, connect_as(cluster.primary(0), "app") as direct:
        assert through.call("SET", key, 1) == "OK"

        def connections():
            return sum(
                int(node.call("INFO", "stats").split("total_connections_received:")[1].split()[0])
                for node in cluster.nodes
            )

        before = connections()
        for _ in range(200):
            connect_as(gateway, "app").close()
        assert connections() - before < 100, "each login through the gateway costs a connection to a node"

        cluster.run("user", cluster.address, "app", "--remove-password-file", folder / "app")
        with Connection(gateway.host, gateway.port) as late:
            assert late.call("AUTH", "app", "app").startswith("WRONGPASS")
            assert late.call("AUTH", "app", "new") == "OK"
        assert through.call("INCR", key) == 2 and direct.call("INCR", key) == 3


@pytest.mark.slow
def test_names_that_were_deleted_make_room_for_new_ones(make_cluster, folder):
    cluster = make_cluster(shards=1, replicas=0)
    with cluster.primary().connect() as client:
        for action in ["SET", "on"], ["DELETE"]:
            version = 1 if action[0] == "SET" else 2
            replies = client.pipeline(("ACL", "SHARE", f"u{n}", version, *action) for n in range(2048))
            assert not any(isinstance(reply, Error) for reply in replies)
            assert isinstance(client.call("ACL", "SHARE", "more", 0, "SET", "on"), Error) == (version == 1)
    define(cluster, folder, "app")
    assert logs_in(cluster.primary(), "app", "app")


def test_a_misspelt_revocation_fails_and_a_repeated_one_succeeds(make_cluster, folder):
    cluster = make_cluster(shards=1, env=ROOT)
    define(cluster, folder, "app")
    user = ["user", cluster.address]
    assert "no node has a user named App" in refusal(cluster, *user, "App", "--delete")
    assert "is new" in cluster.run(*user, "App", "off").stdout
    for _ in range(2):
        cluster.run(*user, "app", "--remove-password-file", folder / "app")
        assert not logs_in(cluster.primary(), "app", "app")
        wrong = write(folder / "wrong", "wrong")
        assert "does not exist" in refusal(cluster, *user, "app", "--remove-password-file", wrong)
    assert "#" not in cluster.run(*user).stdout
    for _ in range(2):
        cluster.run(*user, "app", "--delete")


def test_a_change_that_comes_from_a_peer_before_the_tool_closes_no_connection(make_cluster, folder):
    cluster = make_cluster(shards=1, env=ROOT)
    define(cluster, folder, "app")
    primary, told, last = cluster.copies()
    [(_, version, _)] = last.call("ACL", "SHARED")
    with connect_as(last, "app") as client:
        for node in told, primary:
            node.call("ACL", "SHARE", "app", version + 1, "SET", "on", ">new", "~*", "+@all")
        wait_until(lambda: logs_in(last, "app", "new"), "the news")
        assert client.call("PING") == "PONG"


@pytest.mark.parametrize("role", ["spare", "replica"])
def test_a_node_that_the_tool_cannot_reach_refuses_a_removed_password_at_once(make_cluster, folder, role):
    cluster = make_cluster(shards=1, spares=1, env=ROOT)
    cluster.call("SET", "k", "secret")
    primary, *replicas = copies = cluster.copies()
    missed = replicas[0] if role == "replica" else next(node for node in cluster.nodes if node not in copies)
    names = [f"app{turn}" for turn in range(3)]
    for name in names:
        define(cluster, folder, name)
    missed.call("ACL", "SETUSER", "default", "resetpass", ">another")  # It shuts the tool out.
    for name in names:
        assert logs_in(missed, name, name)
        done = cluster.run("user", primary.address, name, "--remove-password-file", folder / name)
        assert "on 3 of 4 nodes" in done.stdout
        with Connection(missed.host, missed.port) as late:
            replies = late.pipeline([("AUTH", name, name), ("READONLY",), ("GET", "k")])
            assert [reply.code for reply in replies] == ["WRONGPASS", "NOAUTH", "NOAUTH"]


def test_a_transaction_that_was_queued_before_a_cut_changes_no_user(make_cluster, folder):
    cluster = make_cluster(shards=1, env=ROOT)
    define(cluster, folder, "gone")
    away = cluster.replicas()[0]
    with connect_as(away, "gone") as client, connect_as(away, "gone") as other:
        assert client.pipeline([("MULTI",), ("ACL", "SETUSER", "door", "on", ">door")]) == ["OK", "QUEUED"]
        for node in cluster.nodes:
            if node is not away:
                node.pause()
        wait_until(lambda: isinstance(other.call("ACL", "USERS"), Error), "its confirmation to lapse")
        assert other.call("SUBSCRIBE", "news").code == client.call("EXEC").code == "TRYAGAIN"
    assert not logs_in(away, "door", "door")


def test_a_shard_that_is_left_alone_still_passes_messages(make_cluster, folder):
    cluster = make_cluster(env=ROOT)
    survivors = cluster.copies(0)
    cluster.kill([node for node in cluster.nodes if node not in survivors])
    until = time.monotonic() + 6  # Past a lease and the longest wait for the next.
    while time.monotonic() < until:
        assert survivors[0].call("PUBLISH", "news", "x") == 0
        time.sleep(0.1)


def test_a_node_with_the_old_secret_loses_its_links(make_cluster, folder):
    secret = write(folder / "secret", "the old cluster secret")
    cluster = make_cluster(shards=1, cluster_secret_file=secret)
    primary, kept, out = cluster.copies()

    def peers(node):
        return {link[link.index("node") + 1] for link in node.call("CLUSTER", "LINKS")}

    assert peers(primary) == {kept.id, out.id}
    write(secret, "the new cluster secret")
    fingerprint = [node.call("QUORATE", "RELOAD", "READ") for node in (primary, kept)][0][0]
    for step in "USE", "RETIRE":
        for node in primary, kept:
            assert node.call("QUORATE", "RELOAD", step, fingerprint) == "OK"
    wait_until(lambda: out.id not in peers(primary) | peers(kept), "its links to close")
    assert cluster.call("SET", "k", 1) == "OK"


def open_link(node, secret, in_the_name_of):
    """A link for events, as another node would open it."""
    cluster_id = int(json.loads(node.call("QUORATE", "NODE"))["cluster"], 16)
    link = socket.create_connection((node.host, int(setting(node, "bus-port")) or node.port + 10000), 30)
    hello = struct.pack("<6scBQ16s", b"QRLINK", b"9", 2, cluster_id, os.urandom(16))
    link.sendall(hello)
    answer = link.recv(16 + 20 + 16, socket.MSG_WAITALL)
    name = bytes.fromhex(in_the_name_of.id)
    signed = hello + answer[:-16] + name + b"proof"
    link.sendall(name + hmac.digest(f"quorate link 1:{secret}".encode(), signed, "sha256")[:16])
    return link


def test_a_link_in_a_live_nodes_name_ends_with_the_old_secret_and_true_links_stay(make_cluster, folder):
    secret = write(folder / "secret", "the old cluster secret")
    cluster = make_cluster(shards=1, cluster_secret_file=secret)
    primary, replica, _ = cluster.copies()

    def links(purpose):
        described = [
            dict(zip(link[::2], link[1::2], strict=True)) for link in primary.call("CLUSTER", "LINKS")
        ]
        return {(link["node"], link["create-time"]) for link in described if link["purpose"] == purpose}

    with open_link(primary, "the old cluster secret", replica) as false_link:
        wait_until(lambda: links("events"), "the link to be proven")
        before = links("replication")
        write(secret, "the new cluster secret")
        cluster.run("reload", cluster.address)
        assert false_link.recv(1) == b""
    wait_until(lambda: not links("vouch"), "the questions to end")
    assert before <= links("replication") and cluster.call("SET", "k", 1) == "OK"


def test_idle_timeout_spares_a_tool_that_waits_for_a_paused_node(make_cluster, folder):
    cluster = make_cluster(shards=1, spares=1, env=ROOT, idle_timeout="1s")
    define(cluster, folder, "gone")
    copies = cluster.copies()
    next(node for node in cluster.nodes if node not in copies).pause()
    with connect_as(copies[0], "gone") as idle:
        with copies[0].connect() as tool:
            tool.call("QUORATE", "NODE")
            assert idle.socket.recv(1) == b"" and tool.call("PING") == "PONG"
    cluster.run("user", copies[0].address, "gone", "--delete")
    assert not logs_in(copies[0], "gone", "gone")


@pytest.mark.slow
def test_nodes_that_are_cut_off_together_do_not_vouch_for_each_other(make_cluster, folder):
    cluster = make_cluster(shards=1, spares=14, env=ROOT)
    define(cluster, folder, "gone")
    copies = cluster.copies()
    away = [node for node in cluster.nodes if node not in copies][:8]
    others = [node for node in cluster.nodes if node not in away]
    cluster.kill(away)
    cluster.run("user", copies[0].address, "gone", "--delete")
    cluster.kill(others)
    cluster.start(away)
    with contextlib.ExitStack() as stack:
        clients = [stack.enter_context(connect_as(node, "gone")) for node in away]
        for client in clients:
            client.send(("ACL", "SETUSER", "default", ">gone"))
        assert [client.read()[:8] for client in clients] == ["TRYAGAIN"] * 8


def test_a_message_that_is_refused_for_its_login_is_not_overtaken(make_cluster, folder):
    cluster = make_cluster(shards=1, env=ROOT, **PATIENT)
    define(cluster, folder, "app")
    primary, *replicas = cluster.copies()
    with connect_as(primary, "app") as client, connect_as(primary, "app") as probe:
        for replica in replicas:
            replica.pause()
        wait_until(lambda: "your login" in str(probe.call("PUBLISH", "probe", 1)), "the lease to end")
        # The replies in between hold up the second message until the client reads them.
        filler = [("COMMAND",)] * 600
        client.send(("SPUBLISH", "news", 1), *filler, ("SPUBLISH", "news", 2))
        assert client.read().code == "TRYAGAIN"
        for replica in replicas:
            replica.resume()
        wait_until(lambda: probe.call("SPUBLISH", "news", "probe") == 0, "the logins to be confirmed")
        for _ in filler:
            client.read()
        assert str(client.read()).startswith("TRYAGAIN")
