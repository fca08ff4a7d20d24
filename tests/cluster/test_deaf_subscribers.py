"""A subscriber or cache that can no longer hear is told so, though no connection has broken."""

import time

import pytest
from harness import wait_until
from harness.network import drop_packets, private_network
from test_tracking import EVERYTHING, Cache

SUBSCRIPTIONS = [
    ("SUBSCRIBE", "a"),
    ("PSUBSCRIBE", "*"),
    ("SSUBSCRIBE", "a"),
    ("SUBSCRIBE", "__keyspace@0__:a"),
]


@pytest.fixture
def network():
    with private_network():
        yield


def subscribe_at(*servers):
    subscribers = [(server.connect(), command) for server in servers for command in SUBSCRIPTIONS]
    assert all(subscriber.call(*command)[2] == 1 for subscriber, command in subscribers)
    return [subscriber for subscriber, _ in subscribers]


def expect_closed(*subscribers):
    for subscriber in subscribers:
        with subscriber, pytest.raises(ConnectionError):
            subscriber.read()


@pytest.mark.parametrize("shards", [[1], [0, 1], [0, 1, 2]])
def test_a_subscriber_is_closed_if_all_of_its_nodes_freeze(make_cluster, shards):
    cluster = make_cluster()
    subscriber = cluster.add_gateway().connect()
    assert subscriber.call("SUBSCRIBE", cluster.key(1))[2] == 1
    for node in [node for shard in shards for node in cluster.copies(shard)]:
        node.pause()
    expect_closed(subscriber)


@pytest.mark.slow
def test_a_subscriber_outlasts_a_hub_that_is_known_to_be_down(make_cluster):
    cluster = make_cluster(replicas=0)
    gateway, hub, key = cluster.add_gateway(), cluster.primary(0), cluster.key(1)
    with gateway.connect() as subscriber:
        assert subscriber.call("SUBSCRIBE", "news")[2] == 1
        hub.kill()
        assert (
            gateway.call("EVAL", "redis.call('PUBLISH', 'news', redis.call('INCR', KEYS[1]))", 1, key) is None
        )
        time.sleep(7.5)
        hub.start()
        assert subscriber.read() == ["message", "news", "1"]


def test_a_cache_needs_an_answer_from_its_node_and_not_just_from_the_next_kernel(make_cluster):
    cluster = make_cluster(shards=1, replicas=0)
    gateway = cluster.add_gateway()
    subscribers = subscribe_at(gateway)
    with gateway.connect() as connection:
        cache = Cache(connection)
        wait_until(lambda: cache.call("CLIENT", "TRACKING", "on") == "OK", "tracking")
        cache.fetch("k")
        cluster.primary().pause()
        cache.awaits(EVERYTHING)
    expect_closed(*subscribers)


def test_subscribers_are_closed_if_their_primary_stays_out_of_reach(network, make_cluster):
    cluster = make_cluster(shards=1, replicas=0)
    node, subscribers = cluster.primary(), subscribe_at(cluster.add_gateway())
    with node.connect() as admin:
        assert admin.call("PING") == "PONG"
        drop_packets(f"tcp dport {node.port} tcp flags syn")
        assert (
            admin.call("CLIENT", "KILL", "TYPE", "pubsub") == 3
        )  # To the hub, for shard channels and for events.
    expect_closed(*subscribers)


def test_idle_subscribers_of_a_healthy_node_stay(make_cluster):
    cluster = make_cluster(shards=1, replicas=0)
    node, subscribers = cluster.primary(), subscribe_at(cluster.add_gateway())

    def questions():
        return int(node.info().get("cmdstat_gateway|served", "calls=0").split(",")[0].removeprefix("calls="))

    wait_until(lambda: questions() >= 8, "four questions on each of two idle links", 60)
    for subscriber in subscribers:
        with subscriber:
            assert subscriber.call("PING") == ["pong", ""]


def test_subscribers_are_closed_when_their_cluster_stops_being_the_source(make_cluster):
    source, standby = make_cluster(shards=1, spares=1), make_cluster(shards=1, replicas=0)
    standby.run("standby", standby.address, "--of", source.address)
    subscribers = subscribe_at(source.primary(), source.add_gateway())
    for node in source.nodes:
        subscribers.append(node.connect())
        assert subscribers[-1].call("SUBSCRIBE", "a")[2] == 1
    standby.run("promote", standby.address)
    expect_closed(*subscribers)
