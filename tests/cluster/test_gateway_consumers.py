"""A gateway's blocked consumer takes an element only while it is connected, and waiters keep their order."""

import socket
import time

import pytest
from harness import wait_until

LIST = ("RPUSH", "{q}", "job"), ("LLEN", "{q}")
WAYS = {
    "list": (("BLPOP", "{q}", 0), *LIST),
    "move": (("BLMOVE", "{q}", "{q}taken", "LEFT", "LEFT", 0), *LIST),
    "sorted set": (("BZPOPMIN", "{q}", 0), ("ZADD", "{q}", 1, "job"), ("ZCARD", "{q}")),
    "stream": (
        ("XREADGROUP", "GROUP", "g", "c", "BLOCK", 0, "NOACK", "STREAMS", "{q}s", ">"),
        ("XADD", "{q}s", "*", "job", 1),
        ("EVAL", "return redis.call('xinfo', 'groups', KEYS[1])[1][12]", 1, "{q}s"),  # The group's lag.
    ),
}


def block(server, node, command):
    """Connects to `server`, and returns once `node` has one more waiter."""

    def waiters():
        return int(node.info("clients")["blocked_clients"])

    before, client = waiters(), server.connect()
    client.send(command)
    wait_until(lambda: waiters() > before, "the command to block")
    return client


@pytest.mark.parametrize("way", WAYS)
def test_a_stalled_gateway_takes_nothing_for_a_consumer_that_has_closed(make_cluster, way):
    pop, push, count = WAYS[way]
    cluster = make_cluster(shards=1, replicas=0)
    gateway, node = cluster.add_gateway(), cluster.primary()
    assert node.call("XGROUP", "CREATE", "{q}s", "g", 0, "MKSTREAM") == "OK"
    consumer = block(gateway, node, pop)
    gateway.pause()
    consumer.close()
    assert node.call(*push)
    gateway.resume()
    wait_until(lambda: gateway.metric("clients") <= 1, "the gateway to notice")
    assert gateway.call(*count) == 1
    assert "job" in str(gateway.call(*pop))


@pytest.mark.parametrize("has_waited", [True, False])
def test_nothing_is_taken_for_a_consumer_whose_proxy_passes_its_close_on_as_a_half_close(
    make_cluster, has_waited
):
    cluster = make_cluster(shards=1, replicas=0)
    gateway, node, pop = cluster.add_gateway(), cluster.primary(), ("BLPOP", "q", 0)
    with block(gateway, node, pop) if has_waited else gateway.connect() as proxy:
        assert gateway.call("LLEN", "q") == 0  # The gateway has then read that the node has the pop.
        gateway.pause()
        if not has_waited:
            proxy.send(pop)
        proxy.socket.shutdown(socket.SHUT_WR)
        assert node.call("RPUSH", "q", "job") == 1
        gateway.resume()
        assert "took nothing" in proxy.read() and proxy.socket.recv(1) == b""
        assert node.call("LLEN", "q") == 1


def test_a_gateway_looks_at_the_socket_although_it_has_read_the_offer_first(make_cluster):
    cluster = make_cluster(shards=1, replicas=0)
    gateway, node = cluster.add_gateway(), cluster.primary()
    consumer = block(gateway, node, ("BLPOP", "q", 0))
    gateway.pause()
    assert node.call("RPUSH", "q", "job") == 1
    consumer.close()
    gateway.resume()
    assert gateway.call("BLPOP", "q", 5) == ["q", "job"]


def test_a_stalled_gateway_takes_nothing_for_a_consumer_that_came_and_went(make_cluster):
    cluster = make_cluster(shards=1, replicas=0)
    gateway, node = cluster.add_gateway(), cluster.primary()
    assert gateway.call("BLPOP", "q", 0.01) is None
    gateway.pause()
    for _ in range(5):
        with gateway.connect() as consumer:
            consumer.send(("BLPOP", "q", 0))
    assert node.call("RPUSH", "q", *range(5)) == 5
    gateway.resume()
    wait_until(
        lambda: gateway.metric("commands_total") >= 6 and gateway.metric("clients") <= 1,
        "the gateway to notice",
    )
    assert gateway.call("LLEN", "q") == 5


@pytest.mark.parametrize("direct", [True, False])
@pytest.mark.parametrize("way", WAYS)
def test_a_pop_does_not_time_out_beside_an_element_that_is_held_for_a_stalled_gateway(
    make_cluster, way, direct
):
    pop, push, _ = WAYS[way]
    cluster = make_cluster(shards=1, replicas=0)
    gateway, node = cluster.add_gateway(), cluster.primary()
    server = node if direct else cluster.add_gateway()
    assert node.call("XGROUP", "CREATE", "{q}s", "g", 0, "MKSTREAM") == "OK"
    stalled = [block(gateway, node, pop) for _ in range(30)]
    gateway.pause()
    assert node.call(*push)
    timeout = 10 if way == "stream" else 0.01
    assert "job" in str(server.call(*[timeout if word == 0 else word for word in pop]))
    gateway.resume()
    for client in stalled:
        client.close()


def test_a_closed_consumer_takes_nothing_when_its_time_runs_out_behind_offers(make_cluster):
    cluster = make_cluster(shards=1, replicas=0)
    gateway, node = cluster.add_gateway(), cluster.primary()
    stalled = [block(gateway, node, ("BLPOP", "q", timeout)) for timeout in [0] * 30 + [2]]
    gateway.pause()
    for client in stalled:
        client.close()
    time.sleep(1.8)  # The offers ahead of the last one take longer than the rest of its time.
    assert node.call("RPUSH", "q", "job") == 1
    wait_until(lambda: node.info("clients")["blocked_clients"] == "0", "every offer")
    gateway.resume()
    wait_until(lambda: gateway.metric("clients") <= 1, "the gateway to notice")
    assert node.call("LLEN", "q") == 1


def test_a_stalled_gateways_waiters_soon_let_others_pass_and_keep_their_places(make_cluster):
    cluster = make_cluster(shards=1, replicas=0)
    gateway, node = cluster.add_gateway(), cluster.primary()
    stalled = [block(gateway, node, ("BLPOP", "q", 0)) for _ in range(50)]
    direct = block(node, node, ("BLPOP", "q", 0))
    gateway.pause()
    began = time.monotonic()
    assert node.call("RPUSH", "q", "job") == 1 and direct.read() == ["q", "job"]
    assert time.monotonic() - began < 5  # One offer at a time would take 10 s.
    direct.close()
    gateway.resume()
    wait_until(lambda: node.info("clients")["blocked_clients"] == "50", "the waiters to be back")
    assert node.call("RPUSH", "q", *range(50)) == 50
    for number, client in enumerate(stalled):
        with client:
            assert client.read() == ["q", str(number)]


def test_a_node_looks_at_the_socket_although_it_has_read_the_push_first(make_cluster):
    node = make_cluster(shards=1, replicas=0).primary()
    consumer = block(node, node, ("BLPOP", "q", 0))
    with node.connect() as producer:
        assert producer.call("PING") == "PONG"
        node.pause()
        producer.send(("RPUSH", "q", "job"))
        consumer.close()
        node.resume()
        assert producer.read() == 1 == producer.call("LLEN", "q")


def test_a_node_takes_nothing_for_a_consumer_that_closed_before_its_pop_was_read(make_cluster):
    node = make_cluster(shards=1, replicas=0).primary()
    with node.connect() as producer, node.connect() as consumer:
        assert consumer.call("CLIENT", "SETNAME", "consumer") == "OK" and producer.call("PING") == "PONG"
        node.pause()
        producer.send(("PING",))  # The node then reads the producer first.
        consumer.send(("BLPOP", "q", 0))
        consumer.close()
        producer.send(("RPUSH", "q", "job"))
        node.resume()
        assert [producer.read(), producer.read()] == ["PONG", 1]
        wait_until(lambda: "name=consumer" not in producer.call("CLIENT", "LIST"), "the node to notice")
        assert producer.call("LLEN", "q") == 1


def test_nothing_is_taken_for_a_consumer_that_has_left_a_unix_socket(make_cluster, folder):
    cluster = make_cluster(shards=1, replicas=0)
    gateway, node = cluster.add_gateway(unix_socket=folder / "socket"), cluster.primary()
    with socket.socket(socket.AF_UNIX) as proxy:
        proxy.settimeout(30)
        proxy.connect(str(folder / "socket"))
        proxy.sendall(b"BLPOP q 0.01\r\n")
        assert proxy.recv(100) == b"*-1\r\n"
        gateway.pause()
        proxy.sendall(b"BLPOP q 0\r\n")
        proxy.shutdown(socket.SHUT_WR)
        assert node.call("RPUSH", "q", "job") == 1
        gateway.resume()
        assert b"took nothing" in proxy.recv(1000) and proxy.recv(1) == b""
        assert node.call("LLEN", "q") == 1
