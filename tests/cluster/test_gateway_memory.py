"""No request, reply or message takes a gateway past its --memory, as the kernel measures it."""

import contextlib

import pytest
from harness import wait_until

pytestmark = pytest.mark.slow  # Under a sanitizer, most of a process's memory is the sanitizer's.

MEMORY = 128
MEGABYTE = "x" * 1_000_000


@pytest.fixture
def gateway(make_cluster):
    """It must have stayed within its memory when the test ends, and have kept a bystander."""
    cluster = make_cluster(shards=1, replicas=0, maxmemory="1gb", client_memory="1gb")
    gateway = cluster.add_gateway(memory=MEMORY)
    gateway.node = cluster.primary()
    with gateway.connect() as bystander:
        yield gateway
        assert bystander.call("INCR", "bystander") == 1
    assert gateway.peak() <= MEMORY << 20


@pytest.mark.parametrize("way", ["MGET", "LPOP", "SET", "MULTI"])
def test_a_request_is_served_if_it_fits_and_else_closes_its_client(gateway, way):
    for n in range(100):
        assert gateway.node.call("SET", n, MEGABYTE) == "OK" and gateway.node.call("RPUSH", "list", MEGABYTE)

    def ask(megabytes):
        requests = {
            "MGET": [("MGET", *(n % 100 for n in range(megabytes)))],
            "LPOP": [("LPOP", "list", megabytes)],
            "SET": [("SET", "key", MEGABYTE * megabytes)],
            "MULTI": [("MULTI",), *[("SET", "key", MEGABYTE)] * megabytes, ("EXEC",)],
        }[way]
        with gateway.connect() as client:
            return client.pipeline(requests)[-1]

    fits, too_large = (80, 160) if way == "MGET" else (20, 80)  # A gathered reply is held only once.
    assert ask(fits)
    with pytest.raises(ConnectionError):
        ask(too_large)
    assert gateway.call("LLEN", "list") == (80 if way == "LPOP" else 100)


@pytest.mark.parametrize("way", ["MGET", "a transaction that publishes"])
def test_a_gathered_reply_may_be_as_large_as_any_other(make_cluster, way):
    cluster = make_cluster(shards=2, replicas=0, maxmemory="1gb", client_memory="1gb")
    gateway = cluster.add_gateway(memory=MEMORY)
    value = MEGABYTE * 38
    assert cluster.call("SET", "key", value) == "OK"
    requests, reply = {
        "MGET": ([("MGET", "key", "other")], [value, None]),
        "a transaction that publishes": (
            [("MULTI",), ("GET", "key"), ("PUBLISH", "channel", "message"), ("EXEC",)],
            [value, 0],
        ),
    }[way]
    with gateway.connect() as client:
        is_right = client.pipeline(requests)[-1] == reply  # A failure must not print the value.
    assert is_right and gateway.peak() <= MEMORY << 20


@pytest.mark.parametrize("way", ["SUBSCRIBE", "XREAD"])
def test_a_large_message_to_many_comes_whole_or_closes_them(gateway, way):
    text, served = MEGABYTE * 3, 0
    with contextlib.ExitStack() as stack:
        clients = [stack.enter_context(gateway.connect()) for _ in range(100)]
        if way == "SUBSCRIBE":
            assert all(client.call("SUBSCRIBE", "news") for client in clients)
            assert gateway.node.call("PUBLISH", "news", text)
        else:
            for client in clients:
                client.send(("XREAD", "BLOCK", 0, "STREAMS", "news", 0))
            wait_until(lambda: gateway.node.info()["blocked_clients"] == "100", "all to wait")
            assert gateway.node.call("XADD", "news", "1-1", "f", text)
        for client in clients:
            with contextlib.suppress(ConnectionError):
                # A client that is closed in the middle of its reply fails at the PING.
                reply, _ = client.read(), client.call("PING")
                assert reply in (["message", "news", text], [["news", [["1-1", ["f", text]]]]])
                served += 1
    assert served > 0


def test_one_request_for_many_subscriptions_closes_its_client(gateway):
    with gateway.connect() as client, pytest.raises(ConnectionError):
        client.call("SUBSCRIBE", *(f"__keyspace@0__:{n}" for n in range(200_000)))


def test_writes_run_once_when_their_link_is_closed_for_another_clients_reply(make_cluster):
    """Each reply fits alone, but those of all shards do not fit together."""
    cluster = make_cluster(shards=4, replicas=0, maxmemory="1gb", client_memory="1gb")
    gateway = cluster.add_gateway(memory=MEMORY)
    large, counters = ([cluster.key(shard, name) for shard in range(4)] for name in ("large", "counter"))
    assert all(cluster.call("SETRANGE", key, 30_000_000, "x") for key in large)
    count = 0

    def lose_a_link():
        nonlocal count
        with contextlib.ExitStack() as stack:
            for key in large:
                stack.enter_context(gateway.connect()).send(("GET", key))
            for _ in range(200):
                count += 1
                assert writer.pipeline(("INCR", key) for key in counters) == [count] * 4
        return gateway.metric("links_lost_total") > 0

    with gateway.connect() as writer:
        wait_until(lose_a_link, "a link to be closed")
    assert gateway.peak() <= MEMORY << 20
