"""What a connection sees: pipelines, large values, bad input and limits, with epoll and with io_uring."""

import os
import socket
import threading
import time

import pytest
from harness import wait_until


@pytest.fixture(params=["epoll", "auto"])
def make_node(make_cluster, request):
    """The primary of one shard with two replicas."""
    return lambda **settings: make_cluster(shards=1, io=request.param, **settings).primary()


def rest_of(connection):
    """All the replies up to the end of the stream."""
    replies = []
    with pytest.raises(ConnectionError, match="the node closed"):
        while True:
            replies.append(connection.read())
    return replies


def test_replies_keep_their_order_however_requests_are_cut_up(make_node):
    with make_node().connect() as client:
        commands = [c for n in range(3000) for c in (("INCR", "n"), ("ECHO", n), ("GET", "n"))]
        assert client.pipeline(commands) == [r for n in range(3000) for r in (n + 1, str(n), str(n + 1))]
        for byte in b"*3\r\n$3\r\nSET\r\n$1\r\nk\r\n$2\r\nhi\r\n\r\nget k\r\n":
            client.socket.sendall(bytes([byte]))
        assert [client.read(), client.read()] == ["OK", "hi"]


def test_a_pipeline_that_begins_with_unheld_replies_is_answered_in_one_piece(make_node):
    splits = []  # How long the first piece of each split answer took.
    with make_node().connect() as client:
        for n in range(1, 500):
            sent = time.monotonic()
            client.send(("WATCH", "n"), ("MULTI",), ("INCR", "n"), ("EXEC",), ("PING",))
            replies = client.socket.recv(1000)
            if not replies.endswith(b"+PONG\r\n"):
                splits.append(time.monotonic() - sent)
            while not replies.endswith(b"+PONG\r\n") and (more := client.socket.recv(1000)):
                replies += more
            assert replies == b"+OK\r\n+OK\r\n+QUEUED\r\n*1\r\n:%d\r\n+PONG\r\n" % n
    # A node ends a client's turn after 0.5 ms, and sends what it has. So a sooner piece has no excuse.
    assert [took for took in splits if took < 0.0005] == []
    # Under a sanitizer, a tenth of the turns can take that long.
    assert len(splits) < (75 if os.environ.get("QUORATE_SANITIZE") else 25)


def test_a_client_may_write_a_whole_pipeline_before_it_reads(make_node):
    node = make_node()
    value = "".join(f"{n:08}" for n in range(2500))
    with node.connect() as client:
        client.call("SET", "k", value)
        client.send(*[("GET", "k"), ("ECHO", value)] * 1000)
        assert node.call("PING") == "PONG"
        assert all(client.read() == value for _ in range(2000))


def test_a_value_larger_than_every_buffer_reaches_the_replicas(make_node):
    node = make_node(evict_after="30s", hold_time="30s")
    value = "".join(f"{n:08}" for n in range(100_000)) * 50
    assert node.call("SET", "k", value) == "OK"
    assert node.call("GET", "k") == value
    node.cluster.wait_identical()


def test_a_closing_connection_gets_every_reply_first(make_node):
    node = make_node()
    with node.connect() as client:
        client.send(*[("INCR", "n")] * 100)
        client.socket.shutdown(socket.SHUT_WR)
        assert rest_of(client) == list(range(1, 101))
    with node.connect() as client:
        client.send(("INCR", "n"), ("QUIT",), ("INCR", "n"))
        assert rest_of(client) == [101, "OK"]
    with node.connect() as client:
        client.socket.sendall(b"INCR n\r\n*1\r\n$x\r\n" + b"INCR n\r\n" * 10_000)
        assert rest_of(client) == [102, "ERR Protocol error: invalid bulk length"]
    with node.connect() as client:
        client.socket.sendall(b"POST / HTTP/1.1\r\nHost: x\r\n\r\nINCR n\r\n")
        assert "not HTTP" in rest_of(client)[0]
    assert node.call("GET", "n") == "102"
    wait_until(lambda: node.info()["connected_clients"] == "1", "closed clients to be forgotten")


def test_an_item_is_not_popped_for_a_client_that_has_gone(make_node):
    node = make_node()
    with node.connect() as gone, node.connect() as patient:
        gone.send(("BLPOP", "jobs", 0))
        wait_until(lambda: node.info()["blocked_clients"] == "1")
        patient.send(("BLPOP", "jobs", 0), ("PING",))
        gone.close()
        wait_until(lambda: node.info()["connected_clients"] == "2" and node.info()["blocked_clients"] == "1")
        assert node.call("RPUSH", "jobs", "a") == 1
        assert [patient.read(), patient.read()] == [["jobs", "a"], "PONG"]


def test_limits_give_errors_and_lose_nothing(make_node):
    node = make_node(max_request_size="1mb", maxmemory="4mb", maxclients=20)
    with node.connect() as client:
        client.socket.sendall(b"*3\r\n$3\r\nSET\r\n$1\r\nk\r\n$2000000\r\n")
        assert rest_of(client) == ["ERR Protocol error: invalid bulk length"]

    with node.connect() as client:
        replies = [client.call("SET", f"{{k}}{n}", "x" * 100_000) for n in range(60)]
        stored = replies.count("OK")
        assert 0 < stored < 60 and all(reply.code == "OOM" for reply in replies[stored:])
        assert client.call("DBSIZE") == stored
        # A retry of the refused SET must not land after the DEL that was sent behind it.
        refused = client.pipeline([("SET", "{k}0", "new"), ("DEL", "{k}0"), ("GET", "other")])
        assert [refused[0].code, refused[1].code, refused[2]] == ["OOM", "OOM", None]
        assert client.call("DEL", *[f"{{k}}{n}" for n in range(10)]) == 10
        wait_until(lambda: client.call("SET", "k", "v") == "OK", "room for a write")

    # An earlier connection that closes late would leave its place to the last of the crowd.
    crowd = [node.connect()]
    wait_until(lambda: "connected_clients:1\r" in crowd[0].call("INFO", "clients"), "the earlier closes")
    crowd += [node.connect() for _ in range(20)]
    assert crowd[-1].call("GET", "k") == "ERR max number of clients reached"
    assert crowd[0].call("PING") == "PONG"
    for client in crowd:
        client.close()


def test_clients_that_never_read_are_closed_and_others_are_not(make_node):
    node = make_node(client_memory="16mb", subscriber_backlog="1mb", hold_time="30s")
    with node.connect() as healthy, node.connect() as subscriber:
        healthy.call("SET", "k", "x" * 8_000_000)
        hogs = [node.connect() for _ in range(12)]
        for hog in hogs:
            hog.send(*[("GET", "k")] * 100)
        figure = lambda name: int(healthy.call("INFO").split(name + ":")[1].split()[0])  # noqa: E731
        wait_until(lambda: figure("evicted_clients") >= 10, "the hogs to be closed")
        assert figure("mem_clients_normal") <= 16 << 20
        for hog in hogs:
            hog.close()

        subscriber.call("SUBSCRIBE", "news")
        wait_until(lambda: healthy.call("PUBLISH", "news", "x" * 500_000) == 0, "the subscriber to be closed")
        assert healthy.call("STRLEN", "k") == 8_000_000


def test_a_pipeline_of_slow_scripts_lets_others_in(make_node):
    node = make_node(script_time="50ms")
    with node.connect() as hog, node.connect() as other:
        hog.send(*[("EVAL", "while true do end", 0)] * 12, ("SET", "done", 1))
        reader = threading.Thread(target=lambda: [hog.read() for _ in range(13)])
        reader.start()
        answers = []
        while not answers or answers[-1] is None:
            answers.append(other.call("GET", "done"))
        reader.join()
        assert len(answers) > 2


def test_a_slow_reader_that_is_still_sending_gets_its_last_replies(make_node):
    node = make_node()
    value = "v" * 400_000
    assert node.call("SET", "k", value) == "OK"
    with socket.socket() as client:
        # The reply fits in the node's kernel, but not in the client's.
        client.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
        client.settimeout(30)
        client.connect((node.host, node.port))
        client.sendall(b"GET k\r\nQUIT\r\n")
        received = b""
        while piece := client.recv(4096):
            received += piece
            if len(received) < 100_000:
                client.sendall(b"PING\r\n")
                time.sleep(0.1)
        assert received == f"${len(value)}\r\n{value}\r\n+OK\r\n".encode()
