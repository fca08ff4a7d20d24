"""Large replies and large requests stay within a gateway's memory, and do not harm its other clients."""

import contextlib
import os
import time

import pytest
from harness import wait_until

LARGE = 1_000_000


@pytest.fixture
def cluster(make_cluster):
    cluster = make_cluster(shards=1, replicas=0)
    assert cluster.call("SET", "large", "x" * LARGE) == "OK"
    return cluster


def pile_up(gateway, client, commands):
    """After small replies, so that the gateway expects more of those."""
    client.pipeline([("GET", "small")] * 100)
    client.send(*commands)
    wait_until(lambda: gateway.metric("memory_clients_bytes") > LARGE, "replies to pile up")


def test_large_replies_after_small_ones_come_at_their_readers_pace(cluster):
    gateway = cluster.add_gateway(memory=32)
    with gateway.connect() as client:
        pile_up(gateway, client, [("GET", "large")] * 100)
        assert gateway.call("INCR", "n") == 1
        assert all(len(client.read()) == LARGE for _ in range(100))


COUNT = ("INCR", "{large}n")
SCRIPT = "return {redis.call('INCR', KEYS[1]), redis.call('GET', KEYS[2])}"


@pytest.mark.parametrize(
    "commands",
    [
        [("GETEX", "large"), COUNT],
        [("RPOPLPUSH", "{large}list", "{large}list"), COUNT],
        [("MULTI",), COUNT, ("GET", "large"), ("EXEC",)],
        [("MULTI",), ("SPUBLISH", "large", "hi"), ("GET", "large"), ("EXEC",), COUNT],
        [("EVAL", SCRIPT, 2, "{large}n", "large")],
    ],
    ids=["string", "list", "transaction", "message", "script"],
)
def test_writes_with_large_replies_wait_for_their_reader_and_run_once(cluster, commands):
    gateway, node = cluster.add_gateway(memory=32), cluster.primary()
    assert node.call("RPUSH", "{large}list", "x" * LARGE) == 1
    with gateway.connect() as client, node.connect() as subscriber:
        assert subscriber.call("SSUBSCRIBE", "large")
        pile_up(gateway, client, commands * 60)
        assert gateway.call("INCR", "other") == 1
        replies = [str(client.read()) for _ in commands * 60]
        assert sum(len(reply) >= LARGE for reply in replies) == 60
        assert node.call("GET", "{large}n") == "60"
        assert node.call("SPUBLISH", "large", "end") == 1
        heard = list(iter(lambda: subscriber.read()[2], "end"))
        assert heard == [command[2] for command in commands if command[0] == "SPUBLISH"] * 60


def test_a_pipeline_is_not_sent_again_for_each_large_reply(cluster):
    gateway, value = cluster.add_gateway(), "x" * 140_000
    with gateway.connect() as client:
        assert client.call("SET", "k", value) == "OK"
        assert client.pipeline([("GETSET", "k", value)] * 40) == [value] * 40
    assert gateway.metric("requests_resent_total") <= 3 * 40


def test_a_slow_reader_between_writes_keeps_its_order_and_no_reply_at_the_shard(cluster):
    gateway, node = cluster.add_gateway(memory=32), cluster.primary()
    assert node.call("SET", "cart", "y" * 15_000) == "OK"
    with gateway.connect() as slow, gateway.connect() as other:
        pile_up(gateway, slow, [("GET", "large"), ("APPEND", "large", "x")] * 60)
        for _ in range(10):
            assert all(other.pipeline([("GETEX", "cart", "EX", 9999)] * 10))
        wait_until(lambda: int(node.info()["gateway_reply_bytes"]) < 200_000, "the replies to go", 20)
        assert [(len(slow.read()), slow.read()) for _ in range(60)] == [
            (LARGE + n, LARGE + n + 1) for n in range(60)
        ]


def test_a_client_may_write_a_whole_pipeline_before_it_reads_large_replies(cluster):
    with cluster.add_gateway().connect() as client:
        writes = [("SET", "other", "y" * 500_000)] * 40
        client.send(*[("GET", "large")] * 30, ("DBSIZE",), *writes)
        assert all(client.read() for _ in range(71))


def test_a_reply_that_waits_for_its_reader_does_not_keep_the_gateway_from_stopping(cluster):
    gateway = cluster.add_gateway(hold_time=1)
    with gateway.connect() as client:
        pile_up(gateway, client, [("GET", "large")] * 100)
        gateway.signal(15)
        assert gateway.wait_down(20) == 0


@pytest.mark.slow
def test_commands_with_many_parts_take_turns(make_cluster):
    cluster = make_cluster(shards=1, replicas=0)
    gateway, keys = cluster.add_gateway(memory=16), range(10_000)
    with contextlib.ExitStack() as stack:
        clients = [stack.enter_context(gateway.connect()) for _ in range(40)]
        assert all(client.call("GET", "k") is None for client in clients)
        before = gateway.heap()
        for client in clients:
            client.send(("MGET", *keys))
        assert all(client.read() == [None] * len(keys) for client in clients)
        assert gateway.heap() - before < 32 << 20


@pytest.mark.slow
def test_readers_that_have_stalled_cost_little_processor_time(cluster):
    gateway = cluster.add_gateway(memory=4096)
    assert cluster.call("SET", "page", "x" * 200_000) == "OK"
    with contextlib.ExitStack() as stack:
        for _ in range(200):
            client = stack.enter_context(gateway.connect())
            client.pipeline([("GET", "small")] * 100)
            client.send(*[("GET", "page")] * 400)

        def rests():
            before = gateway.cpu_seconds()
            time.sleep(1)
            return gateway.cpu_seconds() - before < 0.1

        wait_until(rests, "the gateway to rest", 30)


@pytest.mark.slow
def test_a_client_that_reads_does_not_wait_for_the_gateways_tending(cluster):
    keys, size = range(100), 2_000_000
    with cluster.add_gateway().connect() as client:
        assert all(client.call("SET", key, "x" * size) == "OK" for key in keys)

        def is_fluent():
            client.pipeline([("GET", "small")] * 100)
            client.send(*(("GET", key) for key in keys))
            time.sleep(0.15)
            left, silences, room = len(keys) * (size + len(f"${size}") + 4), 0, bytearray(1 << 20)
            while left:
                asked = time.monotonic()
                left -= client.socket.recv_into(room)
                silences += time.monotonic() - asked > 0.07
            return silences < 4

        wait_until(is_fluent, "a pipeline with few silences", 30)


@pytest.mark.parametrize("options", [{"io": "epoll"}, {"io": "auto"}, {"io_threads": 2}], ids=str)
def test_large_gathered_replies_keep_their_bytes_and_places_up_to_the_close(make_cluster, options):
    cluster = make_cluster(shards=2, replicas=0)
    gateway = cluster.add_gateway(**options)
    sizes = [0, 10, 30, 70_000, 600_000] * 4
    values = {f"key{n}": os.urandom(size // 2).hex() for n, size in enumerate(sizes)}
    assert all(cluster.call("SET", key, value) == "OK" for key, value in values.items())
    requests, replies = [], []
    for turn in range(6):
        keys = [*list(values)[turn:], "absent"]
        requests += [("MGET", *keys), ("ECHO", f"after {turn}"), ("GET", "key3"), ("MGET", "key1", "key2")]
        replies += [
            [*map(values.get, keys)],
            f"after {turn}",
            values["key3"],
            [values["key1"], values["key2"]],
        ]
    with gateway.connect() as client:
        client.send(*requests, requests[0], ("QUIT",))
        wrong = [n for n, reply in enumerate([*replies, replies[0], "OK"]) if client.read() != reply]
    assert not wrong
