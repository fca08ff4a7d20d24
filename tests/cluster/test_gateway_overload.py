"""An overloaded shard slows the clients of its gateways, and fails none of their requests."""

import contextlib
import socket

import pytest
from harness import wait_until

SLOW_INCR = "local stop = os.clock() + 0.02 while os.clock() < stop do end return redis.call('incr', KEYS[1])"


def test_a_queue_that_outlasts_every_limit_only_delays_its_requests(make_cluster):
    cluster = make_cluster(shards=1, replicas=0)
    gateways = [cluster.add_gateway(hold_time=2, doubt_time=2) for _ in range(3)]
    with contextlib.ExitStack() as stack:
        clients = [stack.enter_context(gateway.connect(90)) for gateway in gateways * 2]
        for number, client in enumerate(clients):  # Five seconds of work in all.
            client.send(*[("EVAL", SLOW_INCR, 1, f"k{number}")] * 42, ("GET", f"k{number}"))
        wait_until(lambda: int(cluster.call("GET", "k0") or 0) >= 25, "the shard to fall behind")

        # The shard is spared a request whose client leaves while it waits.
        with gateways[0].connect() as impatient:
            assert impatient.call("PING") == "PONG"
            cluster.nodes[0].pause()  # So that its turn cannot come first.
            impatient.socket.settimeout(0.5)
            with pytest.raises(TimeoutError):
                impatient.call("INCR", "abandoned")
        cluster.nodes[0].resume()
        with gateways[0].connect() as one_shot:
            one_shot.send(("INCR", "sent"))
        loader = stack.enter_context(gateways[0].connect(90))  # It closes its end too, but still reads.
        loader.send(*[("INCR", "loaded")] * 3)
        loader.socket.shutdown(socket.SHUT_WR)
        assert gateways[0].call("INCR", "late") == 1
        assert [loader.read() for _ in range(3)] == [1, 2, 3]
        for client in clients:
            assert [client.read() for _ in range(43)] == [*range(1, 43), "42"]
    wait_until(lambda: cluster.call("GET", "sent") == "1", "the write of the client that closed at once")
    assert cluster.call("GET", "abandoned") is None and gateways[0].metric("requests_abandoned_total") == 1
    for gateway in gateways:
        assert gateway.metric("requests_resent_total") == gateway.metric("requests_failed_total") == 0


@pytest.mark.slow
def test_a_link_that_waits_long_for_its_turn_at_a_busy_node_is_kept(make_cluster):
    cluster = make_cluster(shards=1, replicas=0)
    gateway, node = cluster.add_gateway(hold_time=1.5, doubt_time=1.5), cluster.primary()
    with contextlib.ExitStack() as stack:
        client = stack.enter_context(gateway.connect(120))
        assert client.call("INCR", "n") == 1
        for direct in [stack.enter_context(node.connect()) for _ in range(150)]:  # A round takes 3 s.
            direct.send(*[("EVAL", SLOW_INCR, 1, "crowd")] * 3)
        assert [client.call("INCR", "n") for _ in range(2)] == [2, 3]
    assert gateway.metric("links_lost_total") == 0


@pytest.mark.parametrize("changed", [False, True])
def test_a_transaction_that_its_node_refuses_for_a_while_keeps_its_watch(make_cluster, changed):
    cluster = make_cluster(hold_time="100ms")
    gateway, primary = cluster.add_gateway(hold_time=60), cluster.primary()
    replicas = [node for shard in range(3) for node in cluster.replicas(shard)]
    key, other = cluster.key(0), cluster.key(0, "other")
    with gateway.connect() as client:
        assert client.call("WATCH", key) == "OK" and primary.call("INCR", key if changed else other) == 1
        cluster.kill(replicas)
        wait_until(lambda: "NOREPLICAS" in primary.call("SET", other, 1), "the shard to refuse writes", 30)
        client.send(("MULTI",), ("INCR", key), ("EXEC",))
        wait_until(lambda: gateway.metric("requests_resent_total") > 1, "the transaction to go again", 20)
        cluster.start(replicas)
        assert [client.read() for _ in range(3)] == ["OK", "QUEUED", None if changed else [1]]
        wait_until(lambda: primary.info()["watching_clients"] == "0", "the watch to end")
