"""A new gateway takes over from a running one, and no client notices."""

import configparser
import contextlib
import hashlib
import os
import shlex
import signal
import socket
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from harness import QUORATE, Bench, Connection, wait_until


@pytest.fixture
def cluster(make_cluster):
    return make_cluster(replicas=0)


@pytest.mark.parametrize(("io", "threads"), [("auto", 0), ("auto", 2), ("epoll", 0), ("epoll", 2)])
def test_replacements_under_a_checked_load_cost_no_error(cluster, folder, io, threads, rate):
    gateway = cluster.add_gateway(io=io, io_threads=threads, take_over=True)  # With none to take over from.
    workload = "get=30,set=20,incr=10,multi=10,evalsha=15,watch=15"
    # The light load's requests come on idle connections.
    with (
        contextlib.closing(
            Bench([gateway.address], folder, workload=workload, pipeline=4, rate=rate)
        ) as load,
        contextlib.closing(
            Bench([gateway.address], folder, workload=workload, pipeline=4, rate=100, keys=500)
        ) as paced,
    ):
        load.wait_running()
        paced.wait_running()
        for _ in range(5):
            old, gateway = gateway, gateway.start_successor(cluster)
            assert old.wait_down() == 0
            wait_until(lambda: gateway.metric("commands_total") > 500, "the load")  # noqa: B023
        assert load.finish()["errors_by_cause"] == paced.finish()["errors_by_cause"] == {}


def test_a_successor_with_no_login_does_not_take_a_lone_node_for_the_cluster(make_cluster):
    env = {"QUORATE_PASSWORD": "secret"}
    cluster, empty = make_cluster(1, 0, env=env), make_cluster(1, 0, env=env, start=False)
    empty.start()
    old = cluster.add_gateway()
    assert old.call("INCR", "n") == 1
    new = old.start_successor(cluster, wait=False, join=empty.nodes[0].address, hold_time=2)
    wait_until(lambda: not old.running or not new.running, "one gateway to exit")
    assert old.running and old.call("INCR", "n") == 2


def test_a_client_whose_first_subscription_was_refused_moves(make_cluster):
    cluster = make_cluster(1, 0)
    assert cluster.call("ACL", "SETUSER", "deaf", "on", ">secret", "+@all", "resetchannels") == "OK"
    old = cluster.add_gateway()
    with old.connect() as client:
        assert (
            client.call("AUTH", "deaf", "secret") == "OK" and client.call("SUBSCRIBE", "a").code == "NOPERM"
        )
        old.start_successor(cluster)
        assert old.wait_down() == 0 and client.call("PING") == "PONG"


def test_no_connection_is_refused(cluster, folder):
    path = folder / "socket"
    gateway, stopping = cluster.add_gateway(unix_socket=path), threading.Event()

    def count(family, address):
        expected = 0
        while not stopping.is_set():
            with socket.socket(family) as client:
                client.connect(address)
                client.settimeout(30)
                client.sendall(f"INCR {family}\r\n".encode())
                assert client.recv(99) == f":{(expected := expected + 1)}\r\n".encode()
        return expected

    with ThreadPoolExecutor() as pool, contextlib.ExitStack() as cleanup:
        cleanup.callback(stopping.set)
        places = {socket.AF_INET: (gateway.host, gateway.port), socket.AF_UNIX: str(path)}
        counts = [pool.submit(count, *place) for place in places.items()]
        for _ in range(5):
            wait_until(lambda: gateway.metric("commands_total") > 20, "the clients")  # noqa: B023
            old, gateway = gateway, gateway.start_successor(cluster)
            assert old.wait_down() == 0
    assert all(count.result() > 0 for count in counts)
    assert gateway.terminate() == 0 and not path.exists()


def test_a_client_keeps_all_that_it_has_set_up_though_the_old_gateway_is_stopped_at_once(make_cluster):
    cluster = make_cluster(replicas=0, env={"QUORATE_PASSWORD": "secret"})
    old, script = cluster.add_gateway(), "return redis.call('incr', KEYS[1]) --" + "x" * 400_000
    with old.connect() as client:
        hello = client.call("HELLO", 3, "SETNAME", "trips")
        assert client.call("EVAL", script, 1, cluster.key(0)) == 1
        client.socket.sendall(b"*2\r\n$4\r\nECHO\r\n$4\r\nha")
        old.start_successor(cluster)
        assert old.terminate() == 0
        client.socket.sendall(b"lf\r\n")
        assert client.read() == "half"
        assert {f"txt:id={hello['id']}", "name=trips", "resp=3"} <= set(client.call("CLIENT", "INFO").split())
        assert client.call("EVALSHA", hashlib.sha1(script.encode()).hexdigest(), 1, cluster.key(1)) == 1


def test_clients_that_cannot_move_yet_are_served_by_the_old_gateway(cluster):
    old, channel = cluster.add_gateway(), "news"
    with old.connect() as popper, old.connect() as watcher, old.connect() as subscriber:
        popper.send(("BLPOP", cluster.key(0), 0), ("PING",))
        wait_until(lambda: cluster.primary().info()["blocked_clients"] == "1", "the pop to block")
        assert watcher.call("WATCH", "k") == "OK" and subscriber.call("SUBSCRIBE", channel)[2] == 1
        new = old.start_successor(cluster)
        wait_until(lambda: "has taken over" in old.log(), "the old gateway to hear of it")
        assert new.call("INCR", "k") == new.call("PUBLISH", channel, "a") == 1
        assert new.call("RPUSH", cluster.key(0), "job") == 1
        assert [popper.read()[1], popper.read(), subscriber.read()[2]] == ["job", "PONG", "a"]
        assert watcher.pipeline([("MULTI",), ("INCR", "k"), ("EXEC",)])[-1] is None
        assert old.running and subscriber.call("UNSUBSCRIBE")[2] == 0 and old.wait_down() == 0
        assert [client.call("INCR", "k") for client in (popper, watcher, subscriber)] == [2, 3, 4]


def test_a_script_that_has_just_run_at_the_old_gateway_is_known_to_the_new_one(cluster):
    old, script = cluster.add_gateway(io="epoll"), "return redis.call('incr', KEYS[1])"
    with old.connect() as staying:
        assert staying.call("WATCH", "k") == "OK"
        new = old.start_successor(cluster)
        wait_until(lambda: "has taken over" in old.log(), "the old gateway to hear of it")
        with new.connect() as client:
            assert client.call("PING") == "PONG"
            new.pause()
            assert staying.call("EVAL", script, 1, cluster.key(0)) == 1
            client.send(("EVALSHA", hashlib.sha1(script.encode()).hexdigest(), 1, cluster.key(1)))
            new.resume()
            assert client.read() == 1


def test_a_client_whose_password_is_gone_stays_with_its_links(make_cluster):
    cluster = make_cluster(shards=1, replicas=0)
    assert cluster.primary().call("ACL", "SETUSER", "trips", "on", ">old", "~*", "+@all") == "OK"
    old = cluster.add_gateway()
    with Connection(old.host, old.port) as client, old.connect() as other:
        assert client.pipeline([("AUTH", "trips", "old"), ("INCR", "k")]) == ["OK", 1]
        assert other.call("CLIENT", "SETNAME", "other") == "OK"
        assert cluster.primary().call("ACL", "SETUSER", "trips", ">new", "<old") == "OK"
        new = old.start_successor(cluster)
        wait_until(lambda: "has taken over" in old.log(), "the old gateway to hear of it")
        wait_until(lambda: "name=other" in new.call("CLIENT", "LIST"), "the other client to move")
        assert client.call("INCR", "k") == 2 and old.running
    assert old.wait_down() == 0


def test_a_gateway_that_cannot_serve_does_not_take_over(cluster, folder):
    old = cluster.add_gateway(unix_socket=folder / "socket")
    lost = old.start_successor(cluster, wait=False, join=f"127.0.0.1:{cluster.take_port()}", hold_time=0.5)
    assert old.call("INCR", "k") == 1
    assert lost.wait_down() == 1 and "the running one goes on" in lost.log()
    assert old.call("INCR", "k") == 2 and (folder / "socket").exists()
    assert old.start_successor(cluster).call("INCR", "k") == 3


@pytest.mark.parametrize("sound", [True, False])
def test_the_units_reload_starts_a_new_main_process(cluster, folder, sound):
    old = cluster.add_gateway(unix_socket=folder / "socket")
    unit = configparser.ConfigParser(interpolation=None)
    unit.read(Path(__file__).parents[2] / "packaging/quorate-gateway.service")
    line = unit["Service"]["ExecReload"].replace("@PREFIX@/bin/quorate", QUORATE).replace("$$", "$")
    options = f"--port {old.port} --join {cluster.address}" + ("" if sound else " --no-such-option")
    line = line.replace("$OPTIONS", options).replace("/run/quorate-gateway", str(folder))
    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as manager, contextlib.ExitStack() as cleanup:
        manager.bind(str(folder / "notify"))
        manager.settimeout(30)
        environment = os.environ | {"NOTIFY_SOCKET": str(folder / "notify")}
        reload = subprocess.run(shlex.split(line), env=environment, stderr=subprocess.DEVNULL, timeout=30)
        assert (reload.returncode == 0) == sound
        if sound:
            main, ready = manager.recv(99).decode().split("\n")
            cleanup.callback(os.kill, int(main.removeprefix("MAINPID=")), signal.SIGKILL)
            assert ready == "READY=1" and manager.recv(99) == b"WATCHDOG=1" and old.wait_down() == 0
        assert old.call("INCR", "k") == 1
