"""A planned change of hub or primary loses no message in silence, though some node lags."""

import contextlib
import itertools
import time

import pytest
from harness import PATIENT, wait_until
from harness.network import add_rules, drop_packets, private_network
from test_links import dialled_ports
from test_message_order import CHANNEL, heal, publish_with, texts

pytestmark = pytest.mark.slow


@pytest.fixture
def network():
    with private_network():
        yield


def spares_of(cluster, shards):
    copies = [node for shard in range(shards) for node in cluster.copies(shard)]
    return [node for node in cluster.nodes if node not in copies]


def hand_over(heir):
    wait_until(
        lambda: heir.call("ROLE")[0] == "master" or heir.call("CLUSTER", "FAILOVER") is None, "the hand-over"
    )


def await_delivery(node):
    with node.connect() as link:
        assert link.call("GATEWAY", "HELLO", "test")
        wait_until(lambda: link.call("GATEWAY", "DELIVERED", 0) == 0, "the hub to confirm")


def test_a_message_that_is_held_as_a_hand_over_begins_arrives(make_cluster):
    cluster = make_cluster(shards=2, **PATIENT)
    (_, heir, laggard), key = cluster.copies(1), cluster.key(1)
    gateway, hub = cluster.add_gateway(), cluster.primary(0)
    with gateway.connect() as client, hub.connect() as subscriber, heir.connect() as admin:
        assert subscriber.call("SUBSCRIBE", CHANNEL)
        publish_with(client, key, CHANNEL, 0)
        laggard.pause()
        client.send(("EVAL", "redis.call('DEL', KEYS[1]) redis.call('PUBLISH', ARGV[1], 1)", 1, key, CHANNEL))
        time.sleep(0.1)
        admin.send(("CLUSTER", "FAILOVER"))
        time.sleep(0.2)
        laggard.resume()
        assert client.read() is None
        hand_over(heir)
        assert texts(subscriber, 2) == ["0", "1"]


def test_no_message_is_lost_while_its_hub_changes_again_and_again(make_cluster):
    cluster = make_cluster(shards=1, spares=2, node_timeout="60s")
    (listener, sender), (_, *heirs) = spares_of(cluster, 1), cluster.copies()
    with listener.connect() as subscriber, sender.connect() as client:
        assert subscriber.call("SUBSCRIBE", CHANNEL)
        until = time.monotonic() + 4  # Longer than nodes listen at the first hub.
        for n in itertools.takewhile(lambda _: time.monotonic() < until, itertools.count()):
            assert client.call("PUBLISH", CHANNEL, n) == 0 and texts(subscriber, 1) == [str(n)]
            hand_over(heirs[n % 2])
            time.sleep(0.05)


@pytest.mark.parametrize(("before", "after"), [(0, 0), (0, 3.2), (1, 3.2)])
def test_a_message_that_the_next_hubs_overtake_closes_its_subscribers(network, make_cluster, before, after):
    cluster = make_cluster(shards=1, spares=2, node_timeout="60s")
    (listener, sender), (old, heir, _) = spares_of(cluster, 1), cluster.copies()
    with listener.connect() as subscriber:
        assert subscriber.call("SUBSCRIBE", CHANNEL)
        assert sender.call("PUBLISH", CHANNEL, 0) == 0 and texts(subscriber, 1) == ["0"]
        drop_packets(*(f"tcp sport {old.port + 10000} tcp dport {port}" for port in dialled_ports(listener)))
        assert sender.call("PUBLISH", CHANNEL, 1) == 0
        await_delivery(sender)
        time.sleep(before)
        hand_over(heir)
        time.sleep(0.6)
        assert sender.call("PUBLISH", CHANNEL, 2) == 0
        await_delivery(sender)
        time.sleep(after)
        heal()
        with contextlib.suppress(ConnectionError):
            assert sorted(texts(subscriber, 2)) == ["1", "2"]


def test_a_hub_that_fails_ahead_of_a_lagging_node_costs_only_that_nodes_subscribers(network, make_cluster):
    cluster = make_cluster(shards=1, spares=2)
    (listener, sender), (hub, *replicas) = spares_of(cluster, 1), cluster.copies()
    with listener.connect() as lagging, replicas[1].connect() as timely:
        assert lagging.call("SUBSCRIBE", CHANNEL) and timely.call("SUBSCRIBE", CHANNEL)
        assert sender.call("PUBLISH", CHANNEL, 0) == 0 and texts(lagging, 1) == ["0"]
        drop_packets(*(f"tcp sport {hub.port + 10000} tcp dport {port}" for port in dialled_ports(listener)))
        assert sender.call("PUBLISH", CHANNEL, 1) == 0
        await_delivery(sender)
        hub.kill()
        cluster.wait_for_heir(0, hub)
        with contextlib.suppress(ConnectionError):
            assert texts(lagging, 1) == ["1"]
        assert sender.call("PUBLISH", CHANNEL, 2) == 0 and texts(timely, 3) == ["0", "1", "2"]


def test_a_message_to_a_hub_that_all_others_have_left_closes_its_subscribers(network, make_cluster):
    cluster = make_cluster(shards=1, spares=2, node_timeout="60s")
    (listener, sender), (_, heir, _) = spares_of(cluster, 1), cluster.copies()
    with listener.connect() as subscriber:
        assert subscriber.call("SUBSCRIBE", CHANNEL)
        assert sender.call("PUBLISH", CHANNEL, 0) == 0 and texts(subscriber, 1) == ["0"]
        drop_packets(f"udp dport {sender.port + 10000}")
        hand_over(heir)
        time.sleep(3.5)
        assert sender.call("PUBLISH", CHANNEL, 1) == 0
        await_delivery(sender)
        heal()
        with contextlib.suppress(ConnectionError):
            assert texts(subscriber, 1) == ["1"]


def test_nodes_go_on_listening_at_a_former_hub_that_is_out_of_sync(network, make_cluster):
    cluster = make_cluster(shards=1, spares=2, node_timeout="60s")
    (listener, sender), old = spares_of(cluster, 1), cluster.primary()
    with listener.connect() as subscriber, old.connect() as client:
        assert subscriber.call("SUBSCRIBE", CHANNEL)
        assert sender.call("PUBLISH", CHANNEL, 0) == 0 and texts(subscriber, 1) == ["0"]
        drop_packets(f"udp dport {sender.port + 10000}")
        old.signal(15)
        wait_until(
            lambda: old.port not in [n[1] for n in listener.call("CLUSTER", "SLOTS")[0][2:]], "its eviction"
        )
        with contextlib.suppress(ConnectionError):
            client.call("GET", "k")  # It stays while it redirects.
        assert sender.call("PUBLISH", CHANNEL, 1) == 0
        await_delivery(sender)
        heal()
        with contextlib.suppress(ConnectionError):
            assert texts(subscriber, 1) == ["1"]


def test_the_primary_of_a_removed_shard_drops_no_message_in_silence(network, make_cluster):
    cluster = make_cluster(shards=2, replicas=0, node_timeout="60s")
    hub, leaver = cluster.primary(0), cluster.primary(1)
    with hub.connect() as subscriber:
        assert subscriber.call("SUBSCRIBE", CHANNEL)
        assert leaver.call("PUBLISH", CHANNEL, 0) == 0 and texts(subscriber, 1) == ["0"]
        to_hub = [f"tcp sport {port} tcp dport {hub.port + 10000}" for port in dialled_ports(leaver)]
        drop_packets(*to_hub)
        assert leaver.call("PUBLISH", CHANNEL, 1) == 0
        cluster.run("reshard", cluster.address, "--shards", 1, "--yes")
        add_rules("output", *(f"{match} reject with tcp reset" for match in to_hub))
        with contextlib.suppress(ConnectionError):
            assert texts(subscriber, 1) == ["1"]
