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
    channel, primary, publisher = cluster.key(1), cluster.primary(1), cluster.primary(2)
    with gateway.connect() as scout:
        scout.call("SUBSCRIBE", channel)
        spare = wait_until(
            lambda: [n for n in cluster.replicas(1) if n.call("PUBSUB", "NUMSUB", channel)[1]]
        )[0]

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
        link.call("GATEWAY", "HELLO", "test", "LEVEL", 4)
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


def test_a_client_hears_its_own_shard_message_before_it_unsubscribes(make_cluster):
    with make_cluster(shards=1, node_timeout="60s").add_gateway().connect() as client:
        client.call("HELLO", 3)
        for n in range(40):
            client.send(("SSUBSCRIBE", "c"), ("SPUBLISH", "c", n), ("SUNSUBSCRIBE", "c")[: 1 + n % 2])
            first, second, third = (client.read() for _ in range(3))
            assert first[0] == "ssubscribe" and ["smessage", "c", str(n)] in (second, third)
            assert 1 in (second, third) and client.read() == ["sunsubscribe", "c", 0]


def test_a_pattern_counts_once_at_however_many_primaries(make_cluster):
    cluster = make_cluster(replicas=0, node_timeout="60s")
    gateway = cluster.add_gateway()
    with contextlib.ExitStack() as stack:
        for server in gateway, *cluster.nodes:
            assert stack.enter_context(server.connect()).call("PSUBSCRIBE", "news*")[2] == 1
        assert stack.enter_context(gateway.connect()).call("PSUBSCRIBE", "__key*")[2] == 1
        assert gateway.call("PUBSUB", "NUMPAT") == 2
        for node in cluster.nodes:
            assert node.call("ACL", "SETUSER", "shop", "on", ">secret", "+get") == "OK"
        client = stack.enter_context(gateway.connect())
        assert client.call("AUTH", "shop", "secret") == "OK"
        assert client.call("PUBSUB", "NUMPAT").code == "NOPERM"


def test_a_client_whose_subscription_no_node_confirms_is_closed(make_cluster):
    """After an error, ioredis would forget the subscription that it is making again, and stay connected."""
    cluster = make_cluster(replicas=0)
    with cluster.add_gateway(hold_time=1).connect() as client:
        channel = cluster.key(1)
        wait_until(lambda: client.call("SET", channel, 1) == "OK")
        cluster.primary(1).kill()
        with pytest.raises(ConnectionError):
            client.call("SSUBSCRIBE", channel)


@pytest.mark.parametrize("lookout", ["stays", "leaves", "leaves amid the change"])
def test_wide_patterns_need_no_other_primaries_until_one_has_notifications(make_cluster, lookout):
    cluster = make_cluster(node_timeout="60s")
    gateway = cluster.add_gateway()

    def links(node):
        return len(node.call("CLIENT", "LIST", "TYPE", "pubsub").splitlines())

    with contextlib.ExitStack() as stack:
        clients = [stack.enter_context(gateway.connect()) for _ in range(5)]
        for client in clients:
            assert client.call("PSUBSCRIBE", "*:set")[2] == 1
        far = (home_of(cluster, "PSUBSCRIBE") + 1) % 3
        node = cluster.primary(far)
        wait_until(lambda: links(node) == 1, "all subscribers but one to leave the node")
        if lookout == "leaves":
            first = node.call("CLIENT", "LIST", "TYPE", "pubsub").split()[0]
            clients.pop(0).close()
            wait_until(lambda: first not in node.call("CLIENT", "LIST").split() and links(node), "an heir")
        assert node.call("CLIENT", "KILL", "TYPE", "pubsub") == 1
        wait_until(lambda: links(node) == 1, "the link to come back")
        assert gateway.call("PUBLISH", "news:set", "classic") == len(clients)
        assert {client.read()[-1] for client in clients} == {"classic"}

        gateway.pause()
        if lookout == "leaves amid the change":
            assert node.call("CLIENT", "KILL", "TYPE", "pubsub") == 1
            clients.pop(0).close()
        assert node.call("CONFIG", "SET", "notify-keyspace-events", "E$") == "OK"
        assert node.call("SET", cluster.key(far), 1) == "OK"
        gateway.resume()
        if lookout == "stays":
            assert clients.pop(0).read()[-1] == cluster.key(far)
        for client in clients:
            with contextlib.suppress(ConnectionError):  # Each hears the event or is closed.
                assert client.read()[-1] == cluster.key(far)


@pytest.mark.parametrize("prefix", ["", "P"])
@pytest.mark.parametrize("way", ["node", "gateway"])
def test_a_client_hears_its_own_classic_message_before_it_unsubscribes(make_cluster, way, prefix):
    cluster = make_cluster(shards=2, replicas=1, node_timeout="60s")
    with (cluster.add_gateway() if way == "gateway" else cluster.primary(0)).connect() as client:
        client.call("HELLO", 3)
        for n in range(16):
            assert client.call(prefix + "SUBSCRIBE", channel := f"news{n}")[2] == 1
            client.send(("PUBLISH", channel, "text"), (prefix + "UNSUBSCRIBE",))
            count, message = sorted((client.read(), client.read()), key=lambda reply: reply != 1)
            assert count == 1 and message[-2:] == [channel, "text"] and client.read()[1:] == [channel, 0]
