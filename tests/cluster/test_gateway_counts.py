"""Through a gateway, PUBLISH counts the subscriptions of the whole cluster, whatever befalls the hub."""

import contextlib
import itertools
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import wait_until

PUBLISH = "return redis.call('PUBLISH', ARGV[1], 'text')"
TOKENS = itertools.count()


def counts(client, key, channel):
    """Alone, in a transaction, under ONCE and its repeat, and under ONCE in a transaction."""
    message = ("PUBLISH", channel, "text")
    once, queued = (("ONCE", f"{key}:{next(TOKENS)}", 60_000, *message) for _ in range(2))
    return [
        client.call(*message),
        client.pipeline([("MULTI",), ("SET", key, 1), message, ("EXEC",)])[-1][1],
        client.call(*once),
        client.call(*once),
        client.pipeline([("MULTI",), queued, ("EXEC",)])[-1][0],
    ]


@pytest.mark.parametrize("channel", ["news", "__keyspace@0__:x"])
def test_every_subscription_counts_from_its_confirmation_to_its_end(cluster, channel):
    gateway, key = cluster.add_gateway(), cluster.key(1)
    servers = [
        gateway,
        gateway,
        cluster.add_gateway(),
        cluster.replicas(1)[0],
        *map(cluster.primary, range(3)),
    ]
    with contextlib.ExitStack() as stack:
        client, *subscribers = (stack.enter_context(server.connect()) for server in (gateway, *servers))
        for count, subscriber in enumerate(subscribers, 1):
            assert subscriber.call("SUBSCRIBE", channel)[2] == 1
            assert counts(client, key, channel) == [count] * 5
            assert client.call("PUBSUB", "NUMSUB", channel) == [channel, count]
        while subscribers:
            subscribers[-1].send(("UNSUBSCRIBE",))
            while subscribers[-1].read()[0] != "unsubscribe":
                pass
            subscribers.pop()
            assert counts(client, key, channel) == [len(subscribers)] * 5


def test_a_repeat_under_once_gets_the_first_count(cluster):
    gateway, once = cluster.add_gateway(), ("ONCE", cluster.key(2), 60_000, "PUBLISH", "news", "text")
    with gateway.connect() as first, gateway.connect() as second:
        assert first.call("SUBSCRIBE", "news") and gateway.call(*once) == 1
        assert second.call("SUBSCRIBE", "news") and gateway.call(*once) == 1


@pytest.mark.parametrize("change", ["kill", "pause and wake", "hand over", "reshard"])
def test_counts_stay_exact_while_the_hub_changes(make_cluster, change):
    cluster = make_cluster(shards=2, spares=3)
    gateways, key, (hub, heir, _) = (
        [cluster.add_gateway() for _ in range(2)],
        cluster.key(1),
        cluster.copies(0),
    )

    def make_change():
        if change == "reshard":
            for shards in 3, 1:
                cluster.run("reshard", cluster.address, "--shards", shards, "--yes")
        elif change == "hand over":
            assert heir.call("CLUSTER", "FAILOVER") == "OK"
        else:
            hub.kill() if change == "kill" else hub.pause()
            cluster.wait_for_heir(0, hub)
            if change != "kill":
                hub.resume()
        time.sleep(1)

    with contextlib.ExitStack() as stack, ThreadPoolExecutor() as pool:
        for server in *gateways, cluster.replicas(1)[0]:
            assert stack.enter_context(server.connect()).call("SUBSCRIBE", "news")
        client, changing = stack.enter_context(gateways[0].connect()), pool.submit(make_change)
        while not changing.done():
            began = time.monotonic()
            alone, *others = counts(client, key, "news")
            assert alone == 3 and set(others) <= ({3} if time.monotonic() - began < 2 else {3, -1})
        changing.result()
        assert counts(client, key, "news") == [3] * 5


def test_a_publish_waits_for_the_count_of_a_slow_hub_and_a_write_does_not(make_cluster):
    cluster = make_cluster(shards=2, replicas=0, node_timeout="60s")
    gateway, hub, key = cluster.add_gateway(hold_time=60), cluster.primary(0), cluster.key(1)
    with contextlib.ExitStack() as stack:
        for node in cluster.nodes:
            assert stack.enter_context(node.connect()).call("SUBSCRIBE", "news")
        publisher, writer = (stack.enter_context(gateway.connect(20)) for _ in range(2))
        assert counts(writer, key, "news") == [2] * 5
        hub.pause()
        publisher.send(("PUBLISH", "news", "waits"))
        transaction = [("MULTI",), ("INCR", key), ("PUBLISH", "news", "text"), ("EXEC",)]
        assert [writer.pipeline(transaction)[-1] for _ in range(3)] == [[2, -1], [3, -1], [4, -1]]
        assert writer.call("ONCE", f"{key}:slow", 60_000, "PUBLISH", "news", "text") == -1
        hub.resume()
        assert publisher.read() == 2 and counts(writer, key, "news") == [2] * 5


@pytest.mark.slow
def test_the_subscribers_of_a_gateway_that_has_crashed_cease_to_count(make_cluster):
    cluster = make_cluster(shards=1, replicas=0)
    gateway, crashing = cluster.add_gateway(), cluster.add_gateway()
    with gateway.connect() as staying, crashing.connect() as lost:
        assert staying.call("SUBSCRIBE", "news") and lost.call("SUBSCRIBE", "news")
        assert gateway.call("PUBSUB", "NUMSUB", "news") == ["news", 2]
        crashing.kill()
        wait_until(lambda: gateway.call("PUBSUB", "NUMSUB", "news") == ["news", 1], "the hub to miss it", 20)
        assert gateway.call("PUBLISH", "news", "text") == 1 and staying.read()[-1] == "text"


def test_a_script_counts_the_subscribers_of_its_own_node(make_cluster):
    cluster = make_cluster(shards=2, replicas=0)
    gateway, key = cluster.add_gateway(), cluster.key(1)
    with gateway.connect() as elsewhere, cluster.primary(1).connect() as here:
        assert elsewhere.call("SUBSCRIBE", "news") and gateway.call("EVAL", PUBLISH, 1, key, "news") == 0
        assert elsewhere.read()[-1] == "text"
        assert here.call("SUBSCRIBE", "news") and gateway.call("EVAL", PUBLISH, 1, key, "news") == 1
        assert gateway.call("EVAL", "return redis.call('PUBSUB', 'NUMSUB', 'news')[2]", 1, key) == 1
