"""A pop behind which its client has closed the sending side runs, unless it would have had to wait."""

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


def test_a_stalled_node_runs_each_pop_that_needed_no_wait(node):
    with node.connect() as producer, node.connect() as client:
        assert client.call("XGROUP", "CREATE", "s", "block", 0, "MKSTREAM") == "OK"
        assert producer.pipeline([("RPUSH", "old", "first"), ("XADD", "s", "1-0", "a", 0)]) == [1, "1-0"]
        node.pause()
        producer.send(("RPUSH", "own", "theirs"), ("XADD", "s", "1-1", "a", 1))
        read = ("XREADGROUP", "GROUP", "block", "block", "STREAMS", "s", ">")
        leave(client, ("BLPOP", "old", 0), ("RPUSH", "own", "mine"), ("BLPOP", "own", 0), read, ("PING",))
        node.resume()
        replies = [client.read() for _ in range(5)]
        assert replies[0] == ["old", "first"] and replies[2][0] == "own" and replies[4] == "PONG"
        assert replies[3][0][1][0] == ["1-0", ["a", "0"]]


def test_a_running_node_answers_every_batch_that_pops_what_it_has_pushed(node):
    for _ in range(100):
        with node.connect() as client:
            client.socket.setsockopt(
                socket.IPPROTO_TCP, socket.TCP_CORK, 1
            )  # The close comes with the batch.
            client.send(
                ("RPUSH", "{q}", "job"), ("BLMOVE", "{q}", "{q}2", "LEFT", "LEFT", 1), ("SET", "done", 1)
            )
            client.socket.shutdown(socket.SHUT_WR)
            assert [client.read() for _ in range(3)] == [1, "job", "OK"]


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
        assert client.socket.recv(100) == b""
        assert "job" in str(producer.call(*pop))


def pop_behind_later_jobs(node, pops):
    """The queue has one job as the pops arrive, and three as they run. Gives the replies and the rest."""
    with node.connect() as producer, node.connect() as client:
        assert client.call("PING") == "PONG" and producer.call("RPUSH", "q", "old") == 1
        node.pause()
        producer.send(("PING",))
        leave(client, *[("BLPOP", "q", 0)] * pops)
        producer.send(("RPUSH", "q", "new", "newer"))
        node.resume()
        assert producer.read() == "PONG" and producer.read()
        with client.socket.makefile("rb") as replies:
            return replies.read(), producer.call("LRANGE", "q", 0, -1)


def test_one_old_job_does_not_let_it_take_later_ones(node):
    assert pop_behind_later_jobs(node, 3)[1][-2:] == ["new", "newer"]
