"""A gateway listens once for all the subscribers of a login, and gives each a stream with no gap and no repeat."""

import contextlib
import time

import pytest
from harness import Error, key_slot, wait_until


def links_at(node):
    return len(node.call("CLIENT", "LIST", "TYPE", "pubsub").splitlines())


def test_links_do_not_grow_with_subscribers(make_cluster):
    cluster = make_cluster(replicas=1, notify_keyspace_events="E$", node_timeout="60s")
    gateway, key = cluster.add_gateway(), cluster.key(1)
    with contextlib.ExitStack() as stack:
        crowd = [stack.enter_context(gateway.connect()) for _ in range(100)]
        for n, client in enumerate(crowd):
            client.send(("SUBSCRIBE", "news", n), ("SSUBSCRIBE", key), ("PSUBSCRIBE", "__keyevent*"))
        assert all([client.read()[2] for _ in range(4)] == [1, 2, 1, 3] for client in crowd)
        assert sum(map(links_at, cluster.nodes)) <= len(cluster.nodes) + 2
        assert gateway.call("PUBSUB", "SHARDNUMSUB", key) == [key, len(crowd)]
        for command, reply, text in (
            (("PUBLISH", "news", "classic"), len(crowd), "classic"),
            (("SPUBLISH", key, "sharded"), len(crowd), "sharded"),
            (("SET", key, 1), "OK", key),
        ):
            assert gateway.call(*command) == reply and {client.read()[-1] for client in crowd} == {text}
        assert crowd.pop().call("SUNSUBSCRIBE")[2] == 0 and gateway.call("SPUBLISH", key, 1) == len(crowd)
    wait_until(lambda: not any(map(links_at, cluster.nodes)), "the links to end with their subscribers")


def test_a_failure_closes_only_the_subscribers_that_it_concerns(make_cluster):
    cluster = make_cluster(notify_keyspace_events="K$")
    gateway, lost, kept = cluster.add_gateway(), cluster.key(1), cluster.key(2)
    with contextlib.ExitStack() as stack:
        classic, *clients = (stack.enter_context(gateway.connect()) for _ in range(5))
        assert classic.call("SUBSCRIBE", "news")
        for key, sharded, of_events in (lost, *clients[:2]), (kept, *clients[2:]):
            assert sharded.call("SSUBSCRIBE", key) and of_events.call("SUBSCRIBE", f"__keyspace@0__:{key}")
        cluster.primary(1).kill()
        for client in clients[:2]:
            with pytest.raises(ConnectionError):
                client.read()
        assert [gateway.call(verb, kept, "text") for verb in ("SPUBLISH", "SET")] == [1, "OK"]
        assert gateway.call("PUBLISH", "news", "text") == 1
        assert [client.read()[-1] for client in (classic, *clients[2:])] == ["text", "text", "set"]


def test_a_lost_right_closes_only_the_subscribers_that_need_it(make_cluster):
    cluster = make_cluster(shards=1, replicas=0)
    node, gateway = cluster.primary(), cluster.add_gateway()
    assert node.call("ACL", "SETUSER", "shop", "on", ">secret", "+subscribe", "&fares", "&trips") == "OK"
    with gateway.connect() as fares, gateway.connect() as trips, gateway.connect() as late:
        assert all(client.call("AUTH", "shop", "secret") == "OK" for client in (fares, trips, late))
        assert fares.call("SUBSCRIBE", "fares")[2] == trips.call("SUBSCRIBE", "trips")[2] == 1
        assert node.call("ACL", "SETUSER", "shop", "resetchannels", "&trips") == "OK"
        assert late.call("SUBSCRIBE", "trips", "fares").code == "NOPERM"
        for channel in "fares", "trips":
            gateway.call("PUBLISH", channel, "text")
        assert trips.read() == ["message", "trips", "text"]
        with pytest.raises(ConnectionError):
            fares.read()


@pytest.mark.parametrize("command", ["SUBSCRIBE", "PSUBSCRIBE"])
def test_a_subscriber_misses_nothing_while_its_node_is_frozen(make_cluster, command):
    cluster = make_cluster()
    (frozen, *heirs), publisher, sent = cluster.copies(0), cluster.primary(1), []
    with cluster.add_gateway().connect() as client:
        client.call(command, "news")
        frozen.pause()

        def publish():
            sent.append(str(len(sent)))
            publisher.call("PUBLISH", "news", sent[-1])
            return any(node.call("ROLE")[0] == "master" for node in heirs)

        wait_until(publish, "the take-over")
        for _ in range(50):
            publish()
        assert [client.read()[-1] for _ in sent] == sent


@pytest.mark.parametrize("shard", [0, 1])
def test_a_new_subscriber_keeps_the_order_while_a_replica_and_then_its_primary_lag(make_cluster, shard):
    cluster = make_cluster(node_timeout="60s")
    channel, (primary, replica, _) = cluster.key(shard), cluster.copies(shard)
    with cluster.add_gateway().connect() as client, cluster.primary(2).connect() as publisher:
        assert client.call("SUBSCRIBE", "ready")
        replica.pause()
        assert client.call("SUBSCRIBE", channel)[2] == 2
        primary.pause()
        publisher.send(("PUBLISH", channel, "first"))
        replica.resume()
        publisher.send(("PUBLISH", channel, "second"))
        time.sleep(0.2)
        primary.resume()
        assert [client.read()[-1] for _ in range(2)] == ["first", "second"]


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


@pytest.mark.parametrize("link", ["stays", "breaks amid the change"])
def test_wide_patterns_outlast_a_link_until_a_node_has_notifications(make_cluster, link):
    cluster = make_cluster(node_timeout="60s")
    gateway, node, key = cluster.add_gateway(), cluster.primary(1), cluster.key(1)
    with contextlib.ExitStack() as stack:
        clients = [stack.enter_context(gateway.connect()) for _ in range(5)]
        assert all(client.call("PSUBSCRIBE", "*:set")[2] == 1 for client in clients)
        assert clients.pop(0).call("PUNSUBSCRIBE")[2] == 0
        assert node.call("CLIENT", "KILL", "TYPE", "pubsub") == 1
        wait_until(lambda: links_at(node) == 1, "the link to come back")
        assert gateway.call("PUBLISH", "news:set", "classic") == len(clients)
        assert {client.read()[-1] for client in clients} == {"classic"}

        gateway.pause()
        if link != "stays":
            assert node.call("CLIENT", "KILL", "TYPE", "pubsub") == 1
        assert node.call("CONFIG", "SET", "notify-keyspace-events", "E$") == node.call("SET", key, 1) == "OK"
        gateway.resume()
        for client in clients:
            with contextlib.nullcontext() if link == "stays" else pytest.raises(ConnectionError):
                assert client.read()[-1] == key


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
