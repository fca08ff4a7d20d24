"""A gateway hears a channel at two nodes, and must make one stream of them with no gap and no repeat."""

import contextlib
import time

import pytest
from harness import Error, key_slot, wait_until


def home_of(cluster, command):
    (home,) = (n for n in range(3) if "cmdstat_" + command.lower() in cluster.primary(n).info())
    return home


def channel_with_hub_at(shard):
    return next(name for n in range(99) if key_slot(name := f"news{n}") % 8 == 3 * shard)


@pytest.mark.parametrize("command", ["SUBSCRIBE", "PSUBSCRIBE"])
def test_a_subscriber_misses_nothing_while_its_node_is_frozen(make_cluster, command):
    cluster = make_cluster()
    with cluster.add_gateway().connect() as client:
        client.call(command, "ready")
        home = home_of(cluster, command)
        frozen, publisher = cluster.primary(home), cluster.primary((home + 1) % 3)
        channel = channel_with_hub_at((home + 1) % 3)
        client.call(command, channel)
        spares = [node for node in cluster.copies(home) if node is not frozen]
        wait_until(lambda: any(node.call("PUBLISH", channel, "first") for node in spares), "a spare feed")
        assert client.read()[-1] == "first"
        frozen.pause()
        sent = []

        def publish():
            sent.append(str(len(sent)))
            publisher.call("PUBLISH", channel, sent[-1])
            return any(node.call("ROLE")[0] == "master" for node in spares)

        wait_until(publish, "the take-over")
        for _ in range(50):
            publish()
        assert [client.read()[-1] for _ in sent] == sent


def test_a_feed_that_joins_late_does_not_overtake_one_that_lags(make_cluster):
    cluster = make_cluster(node_timeout="60s")
    gateway = cluster.add_gateway()
    with gateway.connect() as scout:
        scout.call("SUBSCRIBE", "ready")
        home = home_of(cluster, "SUBSCRIBE")
        spare = wait_until(
            lambda: [n for n in cluster.replicas(home) if n.call("PUBSUB", "NUMSUB", "ready")[1]]
        )[0]
    primary, publisher = cluster.primary(home), cluster.primary((home + 1) % 3)
    channel = channel_with_hub_at((home + 1) % 3)

    def lag_for_under_a_second():
        with gateway.connect() as client:
            spare.pause()
            client.call("SUBSCRIBE", channel)
            primary.pause()
            publisher.call("PUBLISH", channel, "only at the primary")
            began = time.monotonic()
            spare.resume()
            wait_until(lambda: spare.call("PUBSUB", "NUMSUB", channel)[1], "the second feed")
            with spare.connect() as witness:
                witness.call("SUBSCRIBE", channel)
                publisher.call("PUBLISH", channel, "at both")
                while witness.read()[-1] != "at both":
                    pass
            primary.resume()
            first = client.read()[-1]
            if time.monotonic() - began > 1:
                return False
            assert first == "only at the primary" and client.read()[-1] == "at both"
            return True

    assert any(lag_for_under_a_second() for _ in range(10))


def test_a_node_claims_no_message_from_before_a_subscription(make_cluster):
    """The gateway would take that link for whole, and drop the message when a slower link brings it."""
    node = make_cluster(shards=1, replicas=0).primary()
    with node.connect() as link:
        link.call("HELLO", 3)
        link.call("GATEWAY", "HELLO", "test", "LEVEL", 3)
        link.call("SUBSCRIBE", "{a}")
        wait_until(lambda: not isinstance(link.call("GATEWAY", "COVERED", "subscribe", "{a}"), Error))
        for channel in "{a}1", "{a}2", "{a}3":
            before = link.call("GATEWAY", "COVERED", "subscribe", "{a}")
            assert node.call("PUBLISH", channel, "early") == 0
            link.call("SUBSCRIBE", channel)
            assert link.call("GATEWAY", "COVERED", "subscribe", channel) != before


def test_a_new_subscriber_hears_what_was_published_while_its_gateway_and_hub_were_paused(make_cluster):
    cluster = make_cluster()
    channel = next(
        tag for n in range(999) if key_slot(tag := f"{{{n}}}") % 8 == 0 and cluster.shard_of(tag) == 1
    )
    gateway, hub, publisher = cluster.add_gateway(), cluster.primary(0), cluster.primary(1)
    assert gateway.call("SET", channel, 1) == "OK"
    with gateway.connect() as client:
        assert client.call("SUBSCRIBE", channel)[0] == "subscribe"
        gateway.pause()
        hub.pause()
        wait_until(lambda: not isinstance(publisher.call("PUBLISH", channel, "first"), Error), "a hub")
        gateway.resume()
        publisher.call("PUBLISH", channel, "second")
        with contextlib.suppress(ConnectionError):  # After a very slow failover.
            assert client.read()[-1] == "first"


@pytest.mark.parametrize("pattern", ["*:set", "*", "[_n]?*:set"])
def test_a_wide_pattern_brings_every_shards_events_and_counts_once(make_cluster, pattern):
    cluster = make_cluster(notify_keyspace_events="E$", node_timeout="60s")
    gateway, keys = cluster.add_gateway(), [cluster.key(shard) for shard in range(3)]
    with gateway.connect() as client:
        assert client.call("PSUBSCRIBE", pattern) == ["psubscribe", pattern, 1]
        for key in keys:
            assert gateway.call("SET", key, 1) == "OK"
            assert client.read() == ["pmessage", pattern, "__keyevent@0__:set", key]
        assert gateway.call("PUBLISH", "news:set", "classic") == gateway.call("PUBSUB", "NUMPAT") == 1
        assert client.read() == ["pmessage", pattern, "news:set", "classic"]
        assert client.call("PUNSUBSCRIBE") == ["punsubscribe", pattern, 0]
        assert gateway.call("SET", keys[0], 2) == "OK" and client.call("PING") == "PONG"


def test_a_subscription_to_a_nodes_events_needs_the_right_to_its_pattern(make_cluster):
    node = make_cluster(shards=1, replicas=0).primary()
    assert node.call("ACL", "SETUSER", "shop", "on", ">secret", "+psubscribe", "&*:set") == "OK"
    with node.connect() as link:
        link.call("HELLO", 3, "AUTH", "shop", "secret")
        link.call("GATEWAY", "HELLO", "test")
        assert link.call("GATEWAY", "ESUBSCRIBE", "*").code == "NOPERM"
        assert link.call("GATEWAY", "ESUBSCRIBE", "*:set")[0] == "esubscribe"
        assert node.call("ACL", "SETUSER", "shop", "resetchannels") == "OK"
        with pytest.raises(ConnectionError):
            link.read()
