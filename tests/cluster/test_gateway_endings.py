"""However a conversation ends, a gateway gives the replies that a node gives, and leaves the same data."""

import contextlib
import random
import signal
import socket
import time

import pytest
from harness import wait_until

PUSH = "return redis.call('rpush', KEYS[1], ARGV[1])"


def waits(tag):
    """Each waits for good, at keys that set_up() has made."""
    return [
        ("BLPOP", f"{tag}none", 0),
        ("BRPOP", f"{tag}none", 600),
        ("BLMOVE", f"{tag}none", f"{tag}log", "LEFT", "LEFT", 0),
        ("BZPOPMIN", f"{tag}none", 0),
        ("BLMPOP", 0, 1, f"{tag}none", "LEFT"),
        ("XREAD", "BLOCK", 0, "STREAMS", f"{tag}stream", "$"),
        ("XREADGROUP", "GROUP", "g", "c", "BLOCK", 0, "STREAMS", f"{tag}stream", ">"),
    ]


def set_up(node, tag):
    assert node.call("RPUSH", f"{tag}jobs", *range(20)) == 20
    assert node.call("XADD", f"{tag}stream", "1-1", "f", "v") == "1-1"
    assert node.call("XGROUP", "CREATE", f"{tag}stream", "g", "$") == "OK"


def data(node, tag):
    return [node.call("LRANGE", tag + name, 0, -1) for name in ("jobs", "log")]


def steps(rng, tag, with_pops):
    """Commands that need not wait."""
    commands = []
    for n in range(rng.randrange(6)):
        choices = [
            [("RPUSH", f"{tag}log", n)],
            [("LPOP", f"{tag}jobs")],
            [("LLEN", f"{tag}log")],
            [("INCR", f"{tag}jobs")],
            [("PING",)],
            [("PUBLISH", "news", n)],
            [("WAIT", 0, 0)],
            [("MULTI",), ("RPUSH", f"{tag}log", n), ("BLPOP", f"{tag}none", 0), ("EXEC",)],
            [("EVAL", PUSH, 1, f"{tag}log", n)],
            [("XREAD", "BLOCK", 0, "STREAMS", f"{tag}stream", 0)],
            [("XREAD", "BLOCK", -1, "STREAMS", f"{tag}stream", 0)],
        ]
        pops = [[("BLPOP", f"{tag}jobs", 0)], [("BLMOVE", f"{tag}jobs", f"{tag}log", "LEFT", "LEFT", 0)]]
        commands += rng.choice(choices + pops * 2 if with_pops else choices)
    return commands


def read_to_the_end(client):
    replies = []
    with contextlib.suppress(ConnectionError):
        while True:
            replies.append(client.read())
    return replies


def await_blocked(node, count):
    wait_until(lambda: node.info("clients")["blocked_clients"] == str(count), f"{count} blocked clients")


def await_departure(server):
    wait_until(lambda: "name=talker" not in server.call("CLIENT", "LIST"), "the client's end")


def talker(server):
    client = server.connect()
    assert client.call("CLIENT", "SETNAME", "talker") == "OK"
    return client


def converse(server, node, seed):
    """Returns the replies to the conversation that the seed stands for, and the data that it leaves."""
    rng, tag = random.Random(seed), f"{{{seed}}}"
    reads_on, blocks, at_once, stalls = (rng.random() < chance for chance in (0.6, 0.7, 0.5, 0.3))
    # A gateway that has stalled pops nothing for a client that has closed its end, while a node may.
    first = steps(rng, tag, with_pops=not at_once)
    rest = [rng.choice(waits(tag)), ("LPOP", f"{tag}jobs"), *steps(rng, tag, True)] if blocks else []
    set_up(node, tag)
    with talker(server) as client:
        client.call("HELLO", rng.choice([2, 3]))
        if stalls and at_once:
            server.pause()
        client.send(*first, *rest)
        replies = [] if at_once else [client.read() for _ in first]
        if not at_once:
            await_blocked(node, int(blocks))
        if stalls:
            server.pause()
        client.socket.shutdown(socket.SHUT_WR) if reads_on else client.close()
        server.resume()
        replies += read_to_the_end(client) if reads_on else []
    await_departure(server)
    await_blocked(node, 0)
    return replies, data(node, tag)


def test_generated_conversations_end_as_at_a_node(make_cluster):
    node, cluster = make_cluster(shards=1, replicas=0).primary(), make_cluster(shards=1, replicas=0)
    gateway, behind = cluster.add_gateway(), cluster.primary()
    for seed in range(100):
        assert converse(gateway, behind, seed) == converse(node, node, seed), f"seed {seed}"


def test_a_stopping_gateway_closes_blocked_clients_and_runs_nothing_behind_their_waits(make_cluster):
    cluster = make_cluster(shards=1, replicas=0)
    gateway, node = cluster.add_gateway(), cluster.primary()
    set_up(node, "{t}")
    with contextlib.ExitStack() as stack:
        clients = {wait: stack.enter_context(gateway.connect()) for wait in [("WAIT", 1, 0), *waits("{t}")]}
        for wait, client in clients.items():
            client.send(("SET", "{t}k", 1), wait, ("SET", "{t}behind", 1))
            assert client.read() == "OK"
        wait_until(lambda: int(node.info("clients")["blocked_clients"]) >= len(clients) - 1, "the waits")
        gateway.signal(signal.SIGTERM)
        for wait, client in clients.items():
            assert read_to_the_end(client) == [], wait
    assert gateway.wait_down() == 0 and node.call("GET", "{t}behind") is None


@pytest.mark.parametrize("settings", [{}, {"io": "epoll"}, {"io_threads": 2}], ids=str)
def test_a_batch_runs_whole_though_its_replies_meet_a_closed_socket(make_cluster, settings):
    cluster = make_cluster(shards=1, replicas=0)
    gateway = cluster.add_gateway(**settings)
    for key in "abcde":
        with talker(gateway) as client:
            gateway.pause()  # So that all of the batch has arrived before the first reply leaves.
            client.send(*[("RPUSH", key, n) for n in range(1500)])
        gateway.resume()
        await_departure(gateway)
        assert cluster.call("LRANGE", key, 0, -1) == [str(n) for n in range(1500)]


@pytest.mark.parametrize("reads_on", [True, False])
def test_a_batch_is_carried_through_an_outage_after_its_client_has_closed_its_end(make_cluster, reads_on):
    cluster = make_cluster(shards=1, replicas=0)
    gateway, primary = cluster.add_gateway(hold_time=60, doubt_time=60), cluster.primary()
    with talker(gateway) as client:
        assert client.call("LLEN", "k") == 0
        gateway.pause()
        client.send(*[("RPUSH", "k", n) for n in range(1000)])
        client.socket.shutdown(socket.SHUT_WR) if reads_on else client.close()
        primary.pause()
        gateway.resume()
        wait_until(lambda: gateway.metric("commands_total") > 10, "the first writes to leave")
        primary.kill()
        time.sleep(0.5)  # Longer than a gateway waits for the shard of a client that has given up.
        primary.start()
        if reads_on:
            assert read_to_the_end(client) == list(range(1, 1001))
    await_departure(gateway)
    assert gateway.call("LRANGE", "k", 0, -1) == [str(n) for n in range(1000)]


def test_a_lone_write_outlasts_an_outage_if_its_client_closed_right_behind_it(make_cluster):
    cluster = make_cluster(shards=1, replicas=0)
    gateway, node = cluster.add_gateway(hold_time=60), cluster.primary()
    with talker(gateway) as client:
        node.kill()
        gateway.pause()
        client.send(("SET", "k", 1))
    gateway.resume()
    time.sleep(0.5)
    node.start()
    await_departure(gateway)
    assert gateway.call("GET", "k") == "1"


def test_nothing_runs_behind_a_request_that_was_dropped_because_its_client_had_given_up(make_cluster):
    cluster = make_cluster(shards=2, replicas=0, node_timeout="60s")
    gateway, lost, kept = cluster.add_gateway(hold_time=60), cluster.key(0), cluster.key(1)
    with talker(gateway) as client:
        cluster.primary(0).kill()
        client.send(*[("INCR", lost)] * 1000, ("INCR", kept))
        wait_until(lambda: gateway.metric("requests_waiting") == 1, "the first request to wait")
        client.socket.settimeout(0.5)
        with pytest.raises(TimeoutError):
            client.read()
    await_departure(gateway)
    assert gateway.call("GET", kept) is None


def test_nothing_runs_behind_a_wait_that_timed_out_after_its_client_had_left(make_cluster):
    cluster = make_cluster(shards=1, replicas=0)
    gateway, node = cluster.add_gateway(), cluster.primary()
    with talker(gateway) as client:
        client.send(("BLPOP", "permits", 3), ("SET", "behind", 1))
        await_blocked(node, 1)
        gateway.pause()
    await_blocked(node, 0)
    gateway.resume()
    await_departure(gateway)
    assert node.call("GET", "behind") is None
