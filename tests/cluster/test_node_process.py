"""A node as a process: its settings, folder, signals and reports."""

import contextlib
import os
import re
import signal
import socket
from pathlib import Path

import pytest
from harness import quorate, wait_until


@pytest.fixture
def lone(make_cluster):
    """A node that has not been started."""
    return make_cluster(shards=1, replicas=0, start=False).nodes[0]


def test_flags_outrank_the_environment_which_outranks_the_file(lone, folder):
    file = folder / "node.conf"
    file.write_bytes(
        b'\xef\xbb\xbf# Limits\r\nMaxMemory = "1 GB"\r\nmaxclients 10\r\nhold_time: 1s # brief\r\n'
    )
    lone.settings = {"config": file, "hold_time": "3s"}
    lone.env = {"QUORATE_MAXCLIENTS": "20", "QUORATE_HOLD_TIME": "2s"}
    lone.start()
    assert "at most" in lone.call("CONFIG", "GET", *["*q*z"] * 20_000)
    shown = lambda: lone.call("CONFIG", "GET", "maxmemory", "maxclients", "hold-*")  # noqa: E731
    assert shown() == ["hold-time", "3000", "maxmemory", str(1 << 30), "maxclients", "20"]
    assert "immutable" in lone.call("CONFIG", "SET", "maxclients", 30, "port", 1)
    assert lone.call("CONFIG", "SET", "maxmemory", "2mb") == "OK"
    assert shown()[3::2] == [str(2 << 20), "20"]


def test_mistakes_are_named(lone, folder):
    def error(*arguments):
        done = quorate("node", *arguments, check=False)
        assert done.returncode == 1
        return done.stderr

    (folder / "typo.conf").write_text("port 7000\n\nnode-timeot 500\n")
    assert re.search(
        r"typo.conf, line 3: .*'node-timeot'.*'node-timeout'", error("--config", folder / "typo.conf")
    )
    assert "'maxmemory'" in error("--dir", folder, "--max-memory", "1gb")
    assert "one of disk|memory" in error("--dir", folder, "--ack-after", "tape")
    lone.start()
    assert "another node is using" in error("--dir", lone.dir, "--port", lone.cluster.take_port())
    assert f"listening on {lone.address}" in error("--dir", folder / "other", "--port", lone.port)


def test_a_node_keeps_its_id_and_its_data(lone):
    lone.start()
    assert lone.call("SET", "k", 1).code == "CLUSTERDOWN"
    lone.cluster.create(1, 0)
    first = lone.id
    for number in (signal.SIGTERM, signal.SIGINT, signal.SIGKILL):
        value = lone.cluster.call("INCR", "k")
        lone.signal(number)
        assert lone.wait_down() == (-number if number == signal.SIGKILL else 0)
        lone.start()
        assert (lone.id, lone.cluster.call("GET", "k")) == (first, str(value))


def test_systemd_hears_of_the_start_the_pulse_and_the_stop(lone, folder):
    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as manager:
        manager.bind(str(folder / "notify"))
        manager.settimeout(30)
        lone.env = {"NOTIFY_SOCKET": str(folder / "notify"), "WATCHDOG_USEC": "400000"}
        lone.start()
        assert [manager.recv(100) for _ in range(3)] == [b"READY=1", b"WATCHDOG=1", b"WATCHDOG=1"]
        lone.signal(signal.SIGINT)
        wait_until(lambda: manager.recv(100) == b"STOPPING=1")


def test_systemd_hears_of_the_start_though_its_socket_was_full(lone, folder):
    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as manager:
        manager.bind(str(folder / "notify"))
        manager.settimeout(30)
        with pytest.raises(BlockingIOError):
            while True:
                with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM | socket.SOCK_NONBLOCK) as other:
                    other.sendto(b"STATUS=other", str(folder / "notify"))
        lone.env = {"NOTIFY_SOCKET": str(folder / "notify")}
        lone.start()
        assert lone.call("PING") == "PONG"
        while (heard := manager.recv(100)) == b"STATUS=other":
            pass
        assert heard == b"READY=1"


def test_keys_expire_unread_on_every_copy(make_cluster):
    cluster = make_cluster(shards=1)
    with cluster.primary().connect() as client:
        client.pipeline(("SET", n, n, "PX", 50) for n in range(5000))
        client.call("SET", "kept", 1)
    wait_until(lambda: [node.call("DBSIZE") for node in cluster.nodes] == [1, 1, 1], "the keys to go")


def test_clients_and_slow_commands_are_listed(make_cluster):
    node = make_cluster(shards=1, replicas=0, slowlog_log_slower_than=0).primary()
    with node.connect() as client:
        assert client.pipeline([("CLIENT", "SETNAME", "rider"), ("SET", "k", "x" * 200)]) == ["OK", "OK"]
        entry = node.call("SLOWLOG", "GET", 1)[0]
        assert (entry[3], entry[5]) == (["SET", "k", "x" * 128 + "... (72 more bytes)"], "rider")
        assert node.call("LATENCY", "LATEST")[0][0] == "command"
        assert node.call("LATENCY", "HISTOGRAM", "set")[1][:2] == ["calls", 1]
        assert node.info()["cmdstat_set"].startswith("calls=1,")
        assert re.search(r" name=rider .* cmd=set ", node.call("CLIENT", "LIST"))
        client.send(("CLIENT", "REPLY", "SKIP"), ("INCR", "n"), ("INCR", "n"))
        assert client.read() == 2
        assert node.call("CLIENT", "KILL", "ID", client.call("CLIENT", "ID")) == 1
        assert client.socket.recv(1) == b""


@pytest.mark.slow
def test_a_large_heap_is_left_to_a_keeper_that_ends_with_the_node(lone):
    lone.start()
    lone.cluster.create(1, 0)
    for n in range(30):
        assert lone.cluster.call("SETRANGE", n, 0, "x" * 10_000_000) == 10_000_000
    children = Path(f"/proc/{lone.pid}/task/{lone.pid}/children")
    keeper = int(wait_until(children.read_text, "the keeper"))
    wait_until(lambda: len(os.listdir(f"/proc/{keeper}/fd")) == 1, "the keeper to close the node's sockets")
    lone.kill()
    wait_until(lambda: not os.path.exists(f"/proc/{keeper}/fd/0"), "the keeper to end")


@pytest.mark.slow
def test_greedy_clients_cannot_exhaust_a_node_under_a_memory_cap(lone):
    lone.wrapper = ["prlimit", f"--as={1200 << 20}"]
    lone.start()
    lone.cluster.create(1, 0)
    with lone.connect() as client:
        while (reply := client.call("SET", f"{{k}}{client.call('DBSIZE')}", "x" * 2_000_000)) == "OK":
            pass
        assert reply.code == "OOM"
        keys = client.call("DBSIZE")
        assert "its reply exceeds" in client.call("MGET", *["{k}0"] * 1000)
        greedy = [lone.connect() for _ in range(60)]
        for number, other in enumerate(greedy):
            with contextlib.suppress(ConnectionError):
                if number % 3 == 0:
                    other.socket.sendall(b"*2\r\n$4\r\nECHO\r\n$40000000\r\n" + b"x" * 30_000_000)
                elif number % 3 == 1:
                    other.send(("MGET", *["{k}0"] * 15))
                else:
                    other.send(("MULTI",), *[("ECHO", "x" * 1_000_000)] * 30)
        assert client.call("DBSIZE") == keys and len(client.call("GET", "{k}0")) == 2_000_000
        for other in greedy:
            other.close()


@pytest.mark.parametrize(("bind", "announce"), [("127.0.0.1", "localhost"), ("::1", "::1")])
def test_nodes_fail_over_by_name_and_over_ipv6(make_cluster, bind, announce):
    try:
        socket.create_server((bind, 0), family=socket.getaddrinfo(bind, 0)[0][0]).close()
    except OSError:
        pytest.skip("this machine has no IPv6")
    cluster = make_cluster(shards=1, start=False, bind=bind, announce=announce)
    for node in cluster.nodes:
        node.host = announce
    cluster.start()
    cluster.create(1, 2)
    primary, replica, _ = cluster.copies()
    assert replica.call("GET", "k") == f"MOVED 7629 {announce}:{primary.port}"
    assert cluster.call("SET", "k", "v") == "OK"
    primary.kill()
    assert cluster.call("GET", "k") == "v"


def test_idle_clients_are_closed_unless_they_wait(make_cluster):
    node = make_cluster(shards=1, replicas=0).primary()
    with node.connect() as idle, node.connect() as blocked, node.connect() as subscriber:
        blocked.send(("BLPOP", "jobs", 0))
        subscriber.call("SUBSCRIBE", "news")
        assert idle.call("CONFIG", "SET", "idle-timeout", "500ms") == "OK"
        assert idle.socket.recv(1) == b""
        assert (node.call("RPUSH", "jobs", "a"), blocked.read()) == (1, ["jobs", "a"])
        assert node.call("PUBLISH", "news", "b") == 1


def test_a_port_with_no_room_for_its_bus_is_refused(folder):
    done = quorate("node", "--dir", folder / "node", "--port", 60000, check=False)
    assert done.returncode != 0 and "set bus-port" in done.stderr


def test_closed_standard_streams_leave_their_numbers_to_no_file_or_socket(make_cluster):
    cluster = make_cluster(shards=1, replicas=0)
    node, gateway = cluster.nodes[0], cluster.add_gateway(start=False)
    node.kill()
    for server in node, gateway:
        server.wrapper = ["sh", "-c", 'exec "$@" <&- >&- 2>&-', "sh"]
        server.start()
        assert [os.readlink(f"/proc/{server.pid}/fd/{number}") for number in range(3)] == ["/dev/null"] * 3
