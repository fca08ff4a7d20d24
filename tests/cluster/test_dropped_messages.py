"""A primary that drops a message, since its write is in doubt, closes the message's subscribers."""

import contextlib

import pytest
from harness import Error, wait_until
from harness.network import drop_packets, private_network
from test_message_order import CHANNEL, heal, texts

pytestmark = pytest.mark.slow


@pytest.fixture
def network():
    with private_network():
        yield


def subscribe_to_each_kind(stack, server, key):
    commands = [("SUBSCRIBE", CHANNEL), ("SSUBSCRIBE", key), ("SUBSCRIBE", f"__keyspace@0__:{key}")]
    subscribers = [stack.enter_context(server.connect()) for _ in commands]
    for subscriber, command in zip(subscribers, commands, strict=True):
        assert not isinstance(subscriber.call(*command), Error)
    return subscribers


def publish_each_kind(client, key):
    script = "redis.call('SET', KEYS[1], 1) redis.call('PUBLISH', ARGV[1], 'set') redis.call('SPUBLISH', KEYS[1], 'set')"
    client.send(("EVAL", script, 1, key, CHANNEL))


def check_heard_or_closed(subscribers):
    for subscriber in subscribers:
        with contextlib.suppress(ConnectionError):
            assert texts(subscriber, 1) == ["set"]


def test_a_primary_whose_replicas_stall_drops_no_message_in_silence(make_cluster):
    cluster = make_cluster(notify_keyspace_events="K$")
    gateway, (primary, *replicas), key = cluster.add_gateway(), cluster.copies(1), cluster.key(1)
    with contextlib.ExitStack() as stack:
        client = stack.enter_context(gateway.connect())
        assert client.call("DEL", key) == 0
        subscribers = subscribe_to_each_kind(stack, gateway, key)
        with cluster.primary(2).connect() as elsewhere, primary.connect() as witness:
            assert elsewhere.call("SUBSCRIBE", CHANNEL) and witness.call("DEL", key) == 0
            for node in replicas:
                node.pause()
            publish_each_kind(client, key)
            assert isinstance(witness.call("DEL", key), Error)
            for node in replicas:
                node.resume()
            assert client.read() is None
            check_heard_or_closed([elsewhere, *subscribers])


def test_a_deposed_primary_drops_no_message_in_silence(network, make_cluster):
    """Its replicas get the write, and it hears neither their answers nor, at first, of its successor."""
    cluster = make_cluster(notify_keyspace_events="K$")
    gateway, old, key = cluster.add_gateway(), cluster.primary(1), cluster.key(1)
    with contextlib.ExitStack() as stack:
        client = stack.enter_context(gateway.connect())
        assert client.call("DEL", key) == 0
        subscribers = subscribe_to_each_kind(stack, gateway, key)
        bus = old.port + 10000
        drop_packets(f"tcp dport {bus} tcp flags & psh == psh", f"udp dport {bus}", f"udp sport {bus}")
        publish_each_kind(client, key)
        cluster.wait_for_heir(1, old)
        heal()
        assert client.read() is None
        check_heard_or_closed(subscribers)


def test_a_node_that_stops_first_sends_the_messages_that_wait_for_a_hub(make_cluster):
    cluster = make_cluster(shards=1, spares=2)
    listener, sender = (node for node in cluster.nodes if node not in cluster.copies())
    with listener.connect() as subscriber, sender.connect() as client:
        assert subscriber.call("SUBSCRIBE", CHANNEL)
        assert client.call("PUBLISH", CHANNEL, 0) == 0 and texts(subscriber, 1) == ["0"]
        (hub := cluster.primary()).kill()
        assert client.call("PUBLISH", CHANNEL, 1) == 0
        wait_until(lambda: min(client.call("CLUSTER", "SLOTS"))[2][1] != hub.port, "the news")
        sender.signal(2)
        client.close()
        with contextlib.suppress(ConnectionError):
            assert texts(subscriber, 1) == ["1"]
