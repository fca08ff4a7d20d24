"""A blocking pop takes nothing once its client has closed the sending side."""

import socket
import time

import pytest
from harness import wait_until
from harness.network import add_rules, private_network


@pytest.fixture(autouse=True)
def network():
    with private_network():
        yield


@pytest.fixture(params=["local", "remote"])
def node(make_cluster, request):
    node = make_cluster(shards=1, replicas=0).primary()
    if request.param == "remote":  # The node then cannot find its clients' own sockets.
        add_rules(
            "output",
            f"tcp dport {node.port} ip saddr set 127.0.0.3",
            f"tcp sport {node.port} ip daddr set 127.0.0.1",
        )
    return node


def leave(client, *batch):
    """Sends the batch to a paused node, and lets several ticks of the kernel pass."""
    client.send(*batch)
    client.socket.shutdown(socket.SHUT_WR)
    time.sleep(0.1)


@pytest.mark.parametrize("direct", [True, False])
@pytest.mark.parametrize("jobs", [[], ["old"]])
def test_a_batch_runs_up_to_its_first_blocking_pop(node, direct, jobs):
    server = node if direct else node.cluster.add_gateway()
    with server.connect() as client:
        assert client.call("XGROUP", "CREATE", "s", "block", 0, "MKSTREAM") == "OK"
        assert client.call("XADD", "s", "1-0", "a", 0) == "1-0"
        assert client.call("RPUSH", "{q}", 1, 2, 3, *jobs) == 3 + len(jobs)
        server.pause()
        leave(
            client,
            ("XREADGROUP", "GROUP", "block", "block", "STREAMS", "s", ">"),
            ("XREAD", "BLOCK", 0, "STREAMS", "s", 0),
            ("LPOP", "{q}"),
            ("ONCE", "{q}token", 60000, "BLPOP", "{q}", 0),
            *[("MULTI",), ("BLPOP", "{q}", 0), ("EXEC",)],
            ("BLPOP", "{q}", 0),
            ("SET", "behind", 1),
        )
        server.resume()
        assert [client.read()[0][1] for _ in range(2)] == [[["1-0", ["a", "0"]]]] * 2
        assert [client.read() for _ in range(5)] == ["1", ["{q}", "2"], "OK", "QUEUED", [["{q}", "3"]]]
        assert "took nothing" in client.read() and client.socket.recv(1) == b""
    assert node.call("LRANGE", "{q}", 0, -1) == jobs and node.call("GET", "behind") is None


@pytest.mark.parametrize(
    ("pop", "push"),
    [
        (("BLPOP", "{q}", 0), ("RPUSH", "{q}", "job")),
        (("BLPOP", "{q}", 0), ("LMOVE", "{q}later", "{q}", "LEFT", "LEFT")),
        (("BLPOP", "{q}", 0), ("EVAL", "return redis.call('rpush', KEYS[1], 'job')", 1, "{q}")),
        (("BZPOPMIN", "{q}", 0), ("ZADD", "{q}", 1, "job")),
        (("XREADGROUP", "GROUP", "g", "c", "BLOCK", 0, "STREAMS", "s", ">"), ("XADD", "s", "*", "job", 1)),
    ],
)
def test_a_stalled_node_gives_it_no_job_that_came_after_its_close(node, pop, push):
    with node.connect() as producer, node.connect() as client:
        assert client.call("CLIENT", "SETNAME", "consumer") == "OK"
        assert client.call("XGROUP", "CREATE", "s", "g", 0, "MKSTREAM") == "OK"
        assert producer.call("RPUSH", "{q}later", "job") == 1
        node.pause()
        producer.send(("PING",))  # The node then reads the producer first.
        leave(client, pop)
        producer.send(push)
        node.resume()
        assert producer.read() == "PONG" and producer.read()
        wait_until(lambda: "name=consumer" not in producer.call("CLIENT", "LIST"), "the node to notice")
        assert "took nothing" in client.read() and client.socket.recv(1) == b""
        assert "job" in str(producer.call(*pop))


def test_one_old_job_does_not_let_it_take_any(node):
    with node.connect() as producer, node.connect() as client:
        assert client.call("PING") == "PONG" and producer.call("RPUSH", "q", "old") == 1
        node.pause()
        producer.send(("PING",))
        leave(client, *[("BLPOP", "q", 0)] * 3)
        producer.send(("RPUSH", "q", "new", "newer"))
        node.resume()
        assert producer.read() == "PONG" and producer.read()
        assert "took nothing" in client.read() and client.socket.recv(1) == b""
        assert producer.call("LRANGE", "q", 0, -1) == ["old", "new", "newer"]
