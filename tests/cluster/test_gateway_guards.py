"""A gateway lets no stranger in, and lets no request harm its neighbours without end."""

import contextlib
import os
import socket
import subprocess
import threading

import pytest
from harness import Connection, wait_until
from harness.network import private_network

OUTSIDE = "10.213.0.1"


@pytest.fixture
def network():
    with private_network():
        subprocess.run(["ip", "address", "add", f"{OUTSIDE}/32", "dev", "lo"], check=True)
        yield


def test_a_client_from_beyond_loopback_needs_a_real_password(network, make_cluster, folder):
    (folder / "password").write_text("secret\n")
    (folder / "acl").write_text("user default on nopass ~* +@all\nuser trips on >t ~* +@all\n")
    exposed = {"bind": "0.0.0.0", "password_file": folder / "password"}
    gateway = make_cluster(1, 0, acl_file=folder / "acl").add_gateway(**exposed)
    with Connection(OUTSIDE, gateway.port) as client:
        for command in (
            ["SET", "k", 1],
            ["HELLO", 3],
            ["AUTH", "guess"],
            ["HELLO", 2, "AUTH", "default", "x"],
        ):
            assert client.call(*command).code == "DENIED"
        assert client.pipeline([("AUTH", "trips", "t"), ("GET", "k")]) == ["OK", None]
    assert gateway.call("SET", "k", 1) == "OK"
    wait_until(lambda: "demands no password" in gateway.log(), "the log's line")

    gateway = make_cluster(1, 0, env={"QUORATE_PASSWORD": "secret"}).add_gateway(**exposed)
    with Connection(OUTSIDE, gateway.port) as client:
        assert client.call("GET", "k").code == "NOAUTH"
        assert client.pipeline([("AUTH", "secret"), ("GET", "k")]) == ["OK", None]


def test_a_transaction_that_is_too_large_for_the_node_fails_alone(make_cluster):
    gateway = make_cluster(1, 0, max_request_size="64kb").add_gateway()
    with gateway.connect(15) as sender, gateway.connect() as bystander:
        assert bystander.call("INCR", "n") == 1
        sender.send(("MULTI",), ("SET", "k", "x" * 200_000), ("EXEC",))
        assert bystander.pipeline([("INCR", "n")] * 3) == [2, 3, 4]
        assert [sender.read(), sender.read(), sender.read().code] == ["OK", "QUEUED", "EXECABORT"]
    assert gateway.metric("links_lost_total") == 1


def kill_two_primaries_in_the_script(cluster):
    for _ in range(2):
        victim = wait_until(
            lambda: next((node for node in cluster.awake() if "fatal" in node.log()), None), "the script"
        )
        victim.kill()


@pytest.mark.slow
def test_a_script_is_not_sent_to_a_third_primary_after_two_have_died_of_it(make_cluster):
    cluster = make_cluster(spares=3, script_time="20s")
    with cluster.add_gateway(doubt_time=60, hold_time=60).connect(60) as client:
        assert client.call("SET", "k", 1) == "OK"
        client.send(("EVAL", "redis.log(redis.LOG_WARNING, 'fatal') while true do end", 1, "k"))
        kill_two_primaries_in_the_script(cluster)
        assert "2 primaries failed" in client.read() and client.call("GET", "k") == "1"
    assert not any("fatal" in node.log() for node in cluster.awake())


@pytest.mark.slow
@pytest.mark.parametrize("in_transaction", [False, True])
def test_a_withdrawn_repeat_under_once_is_not_said_never_to_have_run(make_cluster, in_transaction):
    charge = ("ONCE", "{k}token", 600_000, "EVAL", "return redis.call('INCRBY', KEYS[1], 250)", 1, "k")
    repeat = [("MULTI",), charge, ("EXEC",)] if in_transaction else [charge]
    # A repeat that misses one of the deaths is not withdrawn, and rightly gets its first reply.
    for _ in range(4):
        cluster = make_cluster(spares=3, script_time="20s")
        with cluster.add_gateway(doubt_time=60, hold_time=60).connect(60) as client:
            assert client.call(*charge) == 250
            client.send(("EVAL", "redis.log(redis.LOG_WARNING, 'fatal') while true do end", 1, "k"), *repeat)
            kill_two_primaries_in_the_script(cluster)
            answer = [client.read() for _ in range(1 + len(repeat))][-1]
            assert client.call(*charge) == 250 and client.call("GET", "k") == "250"
            if answer != ([250] if in_transaction else 250):
                break
    assert answer.code == "INDOUBT" and "2 primaries failed" in answer


@pytest.mark.slow
@pytest.mark.parametrize("once", [(), ("ONCE", "{k}token", 600_000)], ids=["plain", "once"])
@pytest.mark.parametrize("behind", [["message"], ["write"], ["write", "message"]], ids="-".join)
def test_nothing_that_is_pipelined_behind_a_withdrawn_write_takes_effect(make_cluster, once, behind):
    cluster = make_cluster(spares=3, script_time="20s")
    gateway = cluster.add_gateway(doubt_time=60, hold_time=60)
    fatal = (*once, "EVAL", "redis.log(redis.LOG_WARNING, 'fatal') while true do end", 1, "k")
    later = {"message": ("PUBLISH", "news", "written"), "write": ("APPEND", "k", "+later")}
    with gateway.connect(60) as client:
        assert client.call("SET", "k", "old") == "OK"
        client.send(fatal, *(later[each] for each in behind))
        kill_two_primaries_in_the_script(cluster)
        assert "2 primaries failed" in client.read()
        for each in behind:
            assert str(client.read()).startswith("TRYAGAIN An earlier"), each
        assert client.call("GET", "k") == "old" and client.call(*later["write"]) == 9


class Garbler(threading.Thread):
    """A node whose answer to GET has bytes to spare, and which answers STRLEN with the length of the key."""

    def __init__(self, port):
        super().__init__(daemon=True)
        self.port, self.listener = port, socket.create_server(("127.0.0.1", port))
        self.start()

    def run(self):
        with contextlib.suppress(OSError):
            while True:
                threading.Thread(target=self.serve, args=self.listener.accept()[:1], daemon=True).start()

    def serve(self, link):
        shard = f"*7\r\n:0\r\n:1\r\n+serving\r\n+\r\n*2\r\n:0\r\n:16383\r\n+127.0.0.1:{self.port}\r\n*0\r\n"
        with link, link.makefile("rb") as lines, contextlib.suppress(OSError):
            while header := lines.readline():
                words = [lines.read(int(lines.readline()[1:]) + 2)[:-2] for _ in range(int(header[1:]))]
                if words[0] == b"GET":
                    link.sendall(b"$1\r\nab\r\n:666\r\n")
                elif words[0] == b"STRLEN":
                    link.sendall(b":%d\r\n" % len(words[1]))
                elif words[-1] == b"MAP":
                    link.sendall(f"*5\r\n+c1\r\n*1\r\n{shard}*0\r\n:0\r\n:4\r\n".encode())
                else:
                    link.sendall(b"+c1\r\n")


def test_a_request_whose_reply_is_malformed_fails_alone_and_soon(make_cluster):
    cluster = make_cluster(start=False)
    node = Garbler(cluster.take_port())
    gateway = cluster.add_gateway(join=f"127.0.0.1:{node.port}")
    with node.listener, gateway.connect() as client:
        broken, whole = client.pipeline([("GET", "a"), ("STRLEN", "bcd")])
        assert "malformed" in broken and whole == 3 and gateway.metric("links_lost_total") == 2


def test_no_new_client_gets_in_once_an_open_cluster_has_a_password(make_cluster):
    cluster = make_cluster(1, 0)
    gateway = cluster.add_gateway()
    with gateway.connect() as earlier:
        assert earlier.call("SET", "k", "v") == "OK" and gateway.call("GET", "k") == "v"
        assert cluster.primary().call("ACL", "SETUSER", "default", ">secret") == "OK"
        assert [gateway.call("GET", "k").code for _ in range(3)] == ["NOAUTH"] * 3
        assert earlier.call("GET", "k") == "v"


def test_a_gateway_reads_its_changed_password_file(make_cluster, folder):
    (folder / "password").write_text("old\n")
    (folder / "acl").write_text("user default on >admin ~* +@all\nuser maps on >new\n")
    cluster = make_cluster(1, 0, acl_file=folder / "acl", env={"QUORATE_PASSWORD": "admin"})
    gateway = cluster.add_gateway(user="maps", password_file=folder / "password")
    assert gateway.metric("shards") == 0
    (folder / "password").write_text("new\n")
    wait_until(lambda: gateway.metric("shards") == 1, "the map", 20)


@pytest.mark.parametrize("in_transaction", [False, True])
def test_writes_that_are_too_large_for_the_node_all_get_its_error(make_cluster, in_transaction):
    gateway = make_cluster(1, 0, max_request_size="64kb").add_gateway(doubt_time=60)
    commands = [[("SET", key, "x" * 200_000)] for key in "abc"]
    with gateway.connect(20) as client:
        assert client.call("INCR", "n") == 1
        replies = client.pipeline(
            word
            for write in commands
            for word in ([("MULTI",), *write, ("EXEC",)] if in_transaction else write)
        )
        assert [reply.code for reply in replies if not reply] == [
            "EXECABORT" if in_transaction else "ERR"
        ] * 3
        assert client.call("DBSIZE") == 1


def test_a_gateway_stops_although_its_password_file_hangs(make_cluster, folder):
    (folder / "password").write_text("any\n")
    gateway = make_cluster(1, 0).add_gateway(user="default", password_file=folder / "password")
    os.mkfifo(folder / "pipe")
    os.rename(folder / "pipe", folder / "password")

    def open_once_it_is_read():
        with contextlib.suppress(OSError):
            return os.open(folder / "password", os.O_WRONLY | os.O_NONBLOCK)

    with os.fdopen(wait_until(open_once_it_is_read, "a read of the pipe"), "w"):
        gateway.signal(15)
        assert gateway.wait_down(20) == 0
