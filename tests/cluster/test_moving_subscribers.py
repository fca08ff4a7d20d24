"""A gateway's subscriber that moves to another node gets every message, or is closed."""

import contextlib
import re
import signal
import subprocess
import time

import pytest
from harness import wait_until
from harness.network import add_rules, drop_packets, private_network
from test_links import dialled_ports
from test_message_order import feed_ports, heal, texts

KINDS = ["", "S"]


@pytest.fixture
def network():
    with private_network():
        yield


def hand_over(old, heir):
    wait_until(lambda: heir.call("CLUSTER", "FAILOVER") == "OK", "a hand-over to begin")
    wait_until(lambda: old.call("ROLE")[0] == "slave" and heir.call("ROLE")[0] == "master", "the hand-over")


def publish(node, kind, text):
    wait_until(lambda: isinstance(node.call(f"{kind}PUBLISH", "{a}", text), int), "the node to publish")


@pytest.mark.parametrize("kind", KINDS)
def test_a_gateway_that_is_paused_through_a_hand_over_misses_nothing(make_cluster, kind):
    cluster = make_cluster(shards=1, node_timeout="60s")
    gateway, (old, _, heir) = cluster.add_gateway(), cluster.copies()
    with gateway.connect() as subscriber:
        assert subscriber.call(f"{kind}SUBSCRIBE", "{a}")
        publish(old, kind, 0)
        assert texts(subscriber, 1) == ["0"]
        gateway.pause()
        hand_over(old, heir)
        for n in 1, 2:
            publish(heir, kind, n)
        gateway.resume()
        assert texts(subscriber, 2) == ["1", "2"]
        publish(heir, kind, 3)
        assert texts(subscriber, 1) == ["3"]


def test_a_channel_with_a_hash_tag_misses_nothing_while_its_primary_fails(cluster):
    channel = cluster.key(1)
    gateway, old, publisher = cluster.add_gateway(), cluster.primary(1), cluster.primary(2)
    with gateway.connect() as subscriber:
        assert subscriber.call("SUBSCRIBE", channel)
        assert publisher.call("PUBLISH", channel, 0) == 0 and texts(subscriber, 1) == ["0"]
        old.pause()
        publisher.call("PUBLISH", channel, 1)
        cluster.wait_for_heir(1, old)
        publisher.call("PUBLISH", channel, 2)
        assert texts(subscriber, 2) == ["1", "2"]


@pytest.mark.parametrize("loss", ["a primary in between", "too much"])
def test_a_shard_subscriber_is_closed_if_the_new_primary_lacks_its_messages(make_cluster, loss):
    cluster = make_cluster(shards=1, node_timeout="60s")
    gateway, (old, heir, third) = cluster.add_gateway(), cluster.copies()
    with gateway.connect() as subscriber:
        assert subscriber.call("SSUBSCRIBE", "{a}")
        gateway.pause()
        hand_over(old, heir)
        publish(heir, "S", "x" * 9_000_000 if loss == "too much" else "missed")
        if loss == "a primary in between":
            hand_over(heir, third)
        gateway.resume()
        with pytest.raises(ConnectionError):
            subscriber.read()


@pytest.mark.parametrize("subscribe", [("SUBSCRIBE", "a"), ("PSUBSCRIBE", "a*")])
def test_a_subscriber_hears_or_is_closed_if_two_hubs_fail_unseen(make_cluster, subscribe):
    cluster = make_cluster(shards=1, replicas=2, spares=4)
    gateway = cluster.add_gateway()
    with gateway.connect() as subscriber:
        assert subscriber.call(*subscribe)
        gateway.pause()
        paused_at = time.monotonic()
        for text in "first", "second":
            (hub := cluster.primary()).kill()
            hub.start()
            cluster.wait_healthy()
            cluster.primary().call("PUBLISH", "a", text)
        gateway.resume()
        with (
            contextlib.suppress(ConnectionError)
            if time.monotonic() > paused_at + 8
            else contextlib.nullcontext()
        ):
            assert texts(subscriber, 2) == ["first", "second"]


def test_a_subscriber_to_events_is_closed_if_it_reaches_a_primary_after_its_take_over(make_cluster):
    cluster = make_cluster(shards=1, replicas=0, spares=2, notify_keyspace_events="E$")
    gateway, node = cluster.add_gateway(), cluster.primary()
    with gateway.connect() as subscriber:
        assert subscriber.call("SUBSCRIBE", "__keyevent@0__:set")
        gateway.pause()
        cluster.stop([node])  # SIGTERM would hand the shard to a spare.
        node.start()
        wait_until(lambda: node.call("SET", "missed", 1) == "OK", "the node to serve")
        gateway.resume()
        with pytest.raises(ConnectionError):
            subscriber.read()


@pytest.mark.slow
@pytest.mark.parametrize("kind", KINDS)
def test_subscribers_that_cannot_leave_a_silent_node_hear_or_are_closed(network, make_cluster, kind):
    cluster = make_cluster(shards=1)
    gateway, (old, heir, _) = cluster.add_gateway(start=False), cluster.copies()
    join = ["--port", str(gateway.port), "--join", heir.address]
    gateway.spawn(["prlimit", "--nofile=240", gateway.program, "gateway", *join])  # 40 links for subscribers.
    wait_until(lambda: gateway.call("PING") == "PONG", "the gateway")
    with contextlib.ExitStack() as stack:
        crowd = [stack.enter_context(gateway.connect()) for _ in range(40)]
        assert all(subscriber.call(f"{kind}SUBSCRIBE", "{a}") for subscriber in crowd)
        ports = re.findall(r" addr=\S+:(\d+)", old.call("CLIENT", "LIST", "TYPE", "pubsub"))
        drop_packets(f"tcp sport {old.port} tcp dport {{ {', '.join(ports)} }}")
        hand_over(old, heir)
        publish(heir, kind, "moved")
        for subscriber in crowd:
            with contextlib.suppress(ConnectionError):
                assert texts(subscriber, 1) == ["moved"]


def test_a_subscriber_misses_nothing_if_its_link_breaks_and_the_hub_then_fails(network, make_cluster):
    cluster = make_cluster(shards=2)
    gateway, hub, publisher = cluster.add_gateway(), cluster.primary(0), cluster.primary(1)
    with gateway.connect() as subscriber:
        assert subscriber.call("SUBSCRIBE", "news")
        gateway.pause()
        assert hub.call("CLIENT", "KILL", "TYPE", "pubsub") == 1 and publisher.call("PUBLISH", "news", 1) == 0
        drop_packets(f"tcp dport {hub.port} tcp flags syn")
        gateway.resume()
        hub.kill()
        assert publisher.call("PUBLISH", "news", 2) == 0 and texts(subscriber, 2) == ["1", "2"]


def test_a_subscriber_to_events_is_closed_if_a_primary_in_between_was_unheard(network, make_cluster):
    cluster = make_cluster(shards=1, notify_keyspace_events="K$", node_timeout="60s")
    gateway, (old, between, last) = cluster.add_gateway(), cluster.copies()
    with gateway.connect() as subscriber:
        assert subscriber.call("PSUBSCRIBE", "__key*")
        (port,) = wait_until(lambda: feed_ports(between), "its link")
        wait_until(lambda: feed_ports(last), "the other link")
        drop_packets(f"tcp sport {between.port} tcp dport {port} tcp flags psh")
        gateway.pause()
        hand_over(old, between)
        assert between.call("SET", "a", 1) == "OK"
        hand_over(between, last)
        between.kill()
        gateway.resume()
        with pytest.raises(ConnectionError):
            subscriber.read()


def test_a_shard_subscriber_is_closed_if_a_restarted_node_follows_a_primary_in_between(make_cluster):
    cluster = make_cluster(shards=1)
    gateway, old = cluster.add_gateway(), cluster.primary()
    with gateway.connect() as subscriber:
        assert subscriber.call("SSUBSCRIBE", "{a}")
        gateway.pause()
        old.terminate()
        old.start()
        cluster.wait_healthy()
        publish(between := cluster.primary(), "S", "missed")
        hand_over(between, old)
        gateway.resume()
        with pytest.raises(ConnectionError):
            subscriber.read()


@pytest.mark.parametrize(
    "subscribe", [("SSUBSCRIBE", "{a}"), ("SUBSCRIBE", "__keyspace@0__:a"), ("PSUBSCRIBE", "__key*")]
)
def test_a_subscriber_is_closed_if_a_primary_stops_with_its_messages_unsent(network, make_cluster, subscribe):
    cluster = make_cluster(shards=1, notify_keyspace_events="K$")
    gateway, old = cluster.add_gateway(), cluster.primary()
    with gateway.connect() as subscriber:
        assert subscriber.call(*subscribe)
        drop_packets(*(f"tcp sport {old.port} tcp dport {port}" for port in feed_ports(old)))
        publish(old, "S", "unsent")
        assert old.call("SET", "a", 1) == "OK"
        old.terminate()
        with pytest.raises(ConnectionError):
            subscriber.read()


@pytest.mark.slow
def test_a_gateway_that_is_behind_at_a_hand_over_keeps_a_keys_events_in_order(make_cluster):
    cluster, key = make_cluster(shards=1, notify_keyspace_events="KA"), "k" * 200
    gateway, (old, heir, _) = cluster.add_gateway(), cluster.copies()
    with gateway.connect() as subscriber, old.connect() as writer:
        assert subscriber.call("SUBSCRIBE", f"__keyspace@0__:{key}")
        wait_until(lambda: heir.call("CLIENT", "LIST", "TYPE", "pubsub"), "the link")
        gateway.pause()
        for _ in range(10):
            assert set(writer.pipeline([("SET", key, 1)] * 1000)) == {"OK"}
        assert heir.call("CLUSTER", "FAILOVER") == "OK"
        wait_until(lambda: heir.call("DEL", key) == 1, "the hand-over")
        gateway.resume()
        heard = []
        with contextlib.suppress(ConnectionError):
            while len(heard) <= 10_000:
                heard.append(subscriber.read()[-1])
        assert heard[:-1] == ["set"] * (len(heard) - 1) and "set" not in heard[10_000:]


def test_a_subscriber_to_events_stays_when_its_primary_hands_over_and_stops(make_cluster):
    cluster = make_cluster(shards=1, notify_keyspace_events="K$")
    gateway, (old, *replicas) = cluster.add_gateway(), cluster.copies()
    with gateway.connect() as subscriber:
        assert subscriber.call("PSUBSCRIBE", "__key*")
        wait_until(lambda: all(node.call("CLIENT", "LIST", "TYPE", "pubsub") for node in replicas), "links")
        old.terminate()
        cluster.wait_for_heir(0, old)
        for _ in range(3):
            assert gateway.call("SET", "a", 1) == "OK" and texts(subscriber, 1) == ["set"]


@pytest.mark.parametrize("fault", ["kill", "pause"])
@pytest.mark.parametrize(
    "subscribe", [("SUBSCRIBE", "__keyspace@0__:a"), ("PSUBSCRIBE", "__key*"), ("PSUBSCRIBE", "*:a")]
)
def test_a_subscriber_to_events_is_closed_if_its_primary_fails_with_one_unsent(
    network, make_cluster, subscribe, fault
):
    cluster = make_cluster(shards=1, notify_keyspace_events="K$")
    gateway, old = cluster.add_gateway(), cluster.primary()
    with gateway.connect() as subscriber:
        assert subscriber.call(*subscribe)
        ports = ", ".join(re.findall(r" addr=\S+:(\d+)", old.call("CLIENT", "LIST", "TYPE", "pubsub")))
        drop_packets(f"tcp sport {old.port} tcp dport {{ {ports} }} tcp flags psh")
        assert old.call("SET", "a", 1) == "OK"
        getattr(old, fault)()
        with pytest.raises(ConnectionError):
            subscriber.read()


@pytest.mark.parametrize("replicas", [0, 2])
def test_a_shard_subscriber_is_closed_if_its_primary_dies_with_a_message_unsent(
    network, make_cluster, replicas
):
    cluster = make_cluster(shards=1, replicas=replicas, spares=2 - replicas)
    gateway, node = cluster.add_gateway(), cluster.primary()
    with gateway.connect() as subscriber:
        assert subscriber.call("SSUBSCRIBE", "{a}")
        (port,) = re.findall(r" addr=\S+:(\d+)", node.call("CLIENT", "LIST", "TYPE", "pubsub"))
        drop_packets(f"tcp sport {node.port} tcp dport {port} tcp flags psh")
        publish(node, "S", "unsent")
        node.kill()
        node.start()
        with pytest.raises(ConnectionError):
            subscriber.read()


@pytest.mark.slow
def test_a_primary_that_stops_waits_for_a_subscriber_with_no_other_link(network, make_cluster):
    cluster = make_cluster(shards=1)
    gateway, (old, *replicas) = cluster.add_gateway(), cluster.copies()
    drop_packets(*(f"tcp dport {node.port} tcp flags syn" for node in replicas))
    with gateway.connect() as subscriber:
        assert subscriber.call("SUBSCRIBE", "{a}")
        old.signal(signal.SIGTERM)
        time.sleep(0.8)
        heal()
        old.wait_down()
        publish(cluster.wait_for_heir(0, old), "", "moved")
        assert texts(subscriber, 1) == ["moved"]


@pytest.mark.slow
def test_a_shard_subscriber_waits_for_the_last_word_of_a_primary_that_stops(network, make_cluster):
    cluster = make_cluster(shards=1)
    gateway = cluster.add_gateway()

    def lag_for_under_a_second():
        old, *replicas = cluster.copies()
        with gateway.connect() as subscriber:
            assert subscriber.call("SSUBSCRIBE", "{a}")
            (port,) = re.findall(r" addr=\S+:(\d+)", old.call("CLIENT", "LIST", "TYPE", "pubsub"))
            drop_packets(f"tcp sport {old.port} tcp dport {port}")
            began = time.monotonic()
            old.signal(signal.SIGTERM)
            (heir,) = wait_until(lambda: [n for n in replicas if n.call("ROLE")[0] == "master"], "an heir")
            time.sleep(0.2)
            gateway.pause()
            heal()
            in_time = time.monotonic() - began < 0.8
            old.wait_down()
            time.sleep(1)  # Until the packets have been sent again.
            gateway.resume()
            publish(heir, "S", "moved")
            if in_time:
                assert texts(subscriber, 1) == ["moved"] and subscriber.call("PING") == ["pong", ""]
        old.start()
        cluster.wait_healthy()
        return in_time

    assert any(lag_for_under_a_second() for _ in range(10))


@pytest.mark.slow
@pytest.mark.parametrize("moves", [True, False])
def test_a_primary_that_is_cut_off_keeps_no_subscriber_open(network, make_cluster, moves):
    cluster = make_cluster(shards=1)
    gateway, (old, *replicas) = cluster.add_gateway(), cluster.copies()
    refuse = [f"tcp dport {node.port} tcp flags syn reject with tcp reset" for node in replicas]
    with contextlib.ExitStack() as stack:
        subscriber, *admins = (stack.enter_context(server.connect()) for server in (gateway, *replicas))
        assert gateway.call("SET", "key", 1) == "OK"
        add_rules("output", *refuse)
        assert subscriber.call("SUBSCRIBE", "a")
        bus, buses = old.port + 10000, ", ".join(str(node.port + 10000) for node in replicas)
        drop_packets(f"udp dport {bus}", f"udp sport {bus}")
        drop_packets(*(f"tcp sport {port} tcp dport {{ {buses} }}" for port in dialled_ports(old)))
        (heir,) = wait_until(lambda: [c for c in admins if c.call("ROLE")[0] == "master"], "an heir")
        assert heir.call("PUBLISH", "a", "missed") == 0
        if moves:
            subprocess.run(["nft", "flush", "chain", "ip", "test", "output"], check=True)
        with contextlib.suppress(ConnectionError):  # It may yet come through the former hub.
            assert texts(subscriber, 1) == ["missed"]


@pytest.mark.slow
def test_a_primary_that_stops_closes_no_subscriber_of_its_publishers(make_cluster):
    cluster = make_cluster(shards=1)
    gateway, old = cluster.add_gateway(), cluster.primary()
    with gateway.connect() as subscriber, old.connect() as client:
        assert subscriber.call("SUBSCRIBE", "a")
        assert client.call("PUBLISH", "a", "early") == 1
        old.signal(signal.SIGTERM)
        with contextlib.suppress(ConnectionError):
            while True:
                client.call("PUBLISH", "a", "early")
                time.sleep(0.001)
        old.wait_down()
        cluster.wait_for_heir(0, old).call("PUBLISH", "a", "last")
        while texts(subscriber, 1) != ["last"]:
            pass
