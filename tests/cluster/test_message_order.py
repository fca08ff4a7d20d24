"""A publisher's messages keep their order across nodes, and a subscriber who misses one is closed."""

import contextlib
import json
import re
import select
import subprocess
import time

import pytest
from harness import key_slot, wait_until
from harness.network import add_rules, drop_packets, private_network
from test_links import dialled_ports

CHANNEL = "news"  # The hub is in shard 0.
LIBRARY = """#!lua name=news
redis.register_function('announce', function(keys, args) return redis.call('PUBLISH', args[1], args[2]) end)"""


@pytest.fixture
def network():
    with private_network():
        yield


def heal():
    subprocess.run(["nft", "flush", "ruleset"], check=True)


def is_readable(client):
    return bool(select.select([client.socket], [], [], 0.05)[0])


def feed_ports(node):
    """Of the links on which gateways listen."""
    return re.findall(r" addr=\S+:(\d+)", node.call("CLIENT", "LIST", "TYPE", "pubsub"))


def texts(subscriber, count):
    return [subscriber.read()[-1] for _ in range(count)]


@pytest.mark.parametrize("way", ["transaction", "function"])
def test_messages_from_several_shards_keep_their_order_while_their_hub_fails(cluster, way):
    keys, hub = [cluster.key(1), cluster.key(2)], cluster.primary(0)
    with contextlib.ExitStack() as stack:
        servers = cluster.add_gateway(), *cluster.copies(1), *cluster.copies(2), *cluster.replicas(0)
        client, *subscribers = (stack.enter_context(server.connect()) for server in servers)
        assert client.call("FUNCTION", "LOAD", LIBRARY) == "news"
        assert all(subscriber.call("SUBSCRIBE", CHANNEL) for subscriber in subscribers)
        for n in range(20):
            if n == 4:
                hub.kill()
            key = keys[n % 2]
            commands = {
                "transaction": [("MULTI",), ("SET", key, n), ("PUBLISH", CHANNEL, n), ("EXEC",)],
                "function": [("FCALL", "announce", 1, key, CHANNEL, n)],
            }[way]
            assert not isinstance(client.pipeline(commands)[-1], str)
        whole = 0
        for subscriber in subscribers:
            with contextlib.suppress(ConnectionError):  # If its node was too slow in turning to the new hub.
                for n in range(20):
                    assert texts(subscriber, 1) == [str(n)]
                whole += 1
        assert whole > 0


@pytest.mark.parametrize("way", ["primary", "replica", "gateway"])
def test_one_connections_messages_keep_their_order_across_channels(cluster, way):
    channels, count = ["created", "paid", "shipped", "closed"], 2000
    if way == "gateway":
        origin = server = cluster.add_gateway()
    else:
        origin, server = (
            cluster.primary(1),
            cluster.primary(2) if way == "primary" else cluster.replicas(2)[0],
        )
    with origin.connect() as publisher, server.connect() as subscriber:
        subscriber.send(("SUBSCRIBE", *channels[:3]), ("PSUBSCRIBE", "clo*"))
        assert texts(subscriber, 4) == [1, 2, 3, 4]
        for first in range(0, count, 20):
            publisher.pipeline([("PUBLISH", channels[n % 4], n) for n in range(first, first + 20)])
        assert texts(subscriber, count) == [str(n) for n in range(count)]


def test_a_gateways_client_keeps_its_order_across_channels_and_shards(cluster):
    gateway, keys = cluster.add_gateway(), [cluster.key(shard) for shard in range(3)]
    with gateway.connect() as client, gateway.connect() as subscriber:
        assert subscriber.call("PSUBSCRIBE", "news*")
        for n in range(0, 600, 2):
            publish_in_batch(client, keys[n % 3], f"news{n}", n)
            assert client.call("PUBLISH", f"news{n + 1}", n + 1) == 1
        assert texts(subscriber, 600) == [str(n) for n in range(600)]


def publish_with(client, key, channel, text):
    replies = client.pipeline([("MULTI",), ("SET", key, 1), ("PUBLISH", channel, text), ("EXEC",)])
    assert replies[-1][0] == "OK"


def publish_in_batch(client, key, channel, text):
    script = "for _, command in ipairs(cjson.decode(ARGV[1])) do redis.call(unpack(command)) end return 1"
    assert (
        client.call("EVAL", script, 1, key, json.dumps([["SET", key, "1"], ["PUBLISH", channel, str(text)]]))
        == 1
    )


def test_a_stalled_hub_changes_no_publishers_order(make_cluster):
    cluster = make_cluster(replicas=0, node_timeout="60s")
    keys, hub = [cluster.key(1), cluster.key(2)], cluster.primary(0)
    with cluster.add_gateway().connect() as client, cluster.primary(2).connect() as subscriber:
        assert subscriber.call("SUBSCRIBE", CHANNEL) and client.call("MGET", *keys) == [None, None]
        publish_with(client, keys[0], CHANNEL, 0)
        assert texts(subscriber, 1) == ["0"]
        hub.pause()
        publish_with(client, keys[0], CHANNEL, 1)
        publish_with(client, keys[1], CHANNEL, 2)
        hub.resume()
        assert texts(subscriber, 2) == ["1", "2"]


@pytest.mark.parametrize("path", ["heals", "stays cut"])
@pytest.mark.parametrize("publish_with", [publish_with, publish_in_batch])
def test_a_message_does_not_pass_its_publishers_last_from_another_shard(
    network, make_cluster, path, publish_with
):
    cluster = make_cluster(replicas=0, node_timeout="60s")
    keys, hub, first = [cluster.key(1), cluster.key(2)], cluster.primary(0), cluster.primary(1)
    with cluster.add_gateway().connect() as client, hub.connect() as subscriber:
        assert subscriber.call("SUBSCRIBE", CHANNEL) and client.call("MGET", *keys) == [None, None]
        for key in keys:
            publish_with(client, key, CHANNEL, 0)
        assert texts(subscriber, 2) == ["0", "0"]
        to_hub = f"tcp dport {hub.port + 10000}"
        drop_packets(
            f"{to_hub} tcp flags syn", *(f"tcp sport {port} {to_hub}" for port in dialled_ports(first))
        )
        publish_with(client, keys[0], CHANNEL, 1)
        publish_with(client, keys[1], CHANNEL, 2)
        if path == "heals":
            heal()
            assert texts(subscriber, 2) == ["1", "2"]
        else:
            with pytest.raises(ConnectionError):
                subscriber.read()


@pytest.mark.slow
def test_one_publishers_wait_for_a_hub_drops_no_message_of_another(make_cluster):
    cluster = make_cluster(node_timeout="1500ms")
    keys, hub, origin = [cluster.key(1), cluster.key(2)], cluster.primary(0), cluster.primary(1)
    other = next(name for n in range(99) if key_slot(name := f"other{n}") % 8 == 7)
    with cluster.add_gateway().connect() as client, origin.connect() as direct:
        with cluster.primary(2).connect() as subscriber:
            assert subscriber.call("SUBSCRIBE", CHANNEL) and client.call("MGET", *keys) == [None, None]
            hub.pause()
            assert direct.call("PUBLISH", CHANNEL, "kept") == 0
            for key in keys:
                publish_with(client, key, other, 1)
            assert texts(subscriber, 1) == ["kept"]


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_a_publisher_does_not_wait_long_for_a_shard_that_it_has_left(make_cluster, fault):
    cluster = make_cluster(replicas=0, node_timeout="60s")
    keys = [cluster.key(1), cluster.key(2)]
    with cluster.add_gateway(hold_time=60).connect(20) as client:
        assert client.call("MGET", *keys) == [None, None]
        publish_with(client, keys[0], CHANNEL, 0)
        cluster.primary(0).kill()  # So that no majority can call the shard down.
        getattr(cluster.primary(1), fault)()
        publish_with(client, keys[1], CHANNEL, 1)


@pytest.mark.parametrize("way", ["gateway", "direct"])
def test_a_hand_over_drops_no_message_in_silence(network, make_cluster, way):
    cluster = make_cluster(node_timeout="60s")
    (old, heir, _), hub, key = cluster.copies(1), cluster.primary(0), cluster.key(1)
    server = cluster.add_gateway() if way == "gateway" else old
    with server.connect() as client, cluster.primary(2).connect() as subscriber:
        assert subscriber.call("SUBSCRIBE", CHANNEL)
        publish_with(client, key, CHANNEL, 0)
        assert texts(subscriber, 1) == ["0"]
        to_hub = [f"tcp sport {port} tcp dport {hub.port + 10000}" for port in dialled_ports(old)]
        drop_packets(*to_hub)
        publish_with(client, key, CHANNEL, 1)
        assert heir.call("CLUSTER", "FAILOVER") == "OK"
        wait_until(lambda: old.call("ROLE")[0] == "slave", "the hand-over")
        add_rules("output", *(f"{match} reject with tcp reset" for match in to_hub))
        with contextlib.suppress(ConnectionError):
            assert texts(subscriber, 1) == ["1"]


@pytest.mark.slow
def test_a_message_that_waits_long_for_its_hub_is_in_doubt_or_kept(network, make_cluster):
    cluster = make_cluster(replicas=0, node_timeout="60s")
    hub, origin = cluster.primary(0), cluster.primary(1)
    with cluster.primary(2).connect() as subscriber, origin.connect() as client:
        assert subscriber.call("SUBSCRIBE", CHANNEL)
        drop_packets(f"tcp dport {hub.port + 10000} tcp flags syn")
        publish_with(client, cluster.key(1), CHANNEL, "kept")
        before, lost, after = client.pipeline([("ECHO", 1), ("PUBLISH", CHANNEL, "lost"), ("ECHO", 2)])
        assert (before, lost.code, after) == ("1", "INDOUBT", "2")
        heal()
        assert client.call("PUBLISH", CHANNEL, "last") == 0
        assert list(iter(lambda: subscriber.read()[-1], "last")) in (["kept"], ["kept", "lost"])


def test_a_failed_primarys_message_does_not_follow_its_heirs(network, cluster):
    old, hub, key = cluster.primary(1), cluster.primary(0), cluster.key(1)
    with cluster.primary(2).connect() as subscriber, old.connect() as client:
        assert subscriber.call("SUBSCRIBE", CHANNEL)
        assert old.call("PUBLISH", CHANNEL, 0) == 0 and texts(subscriber, 1) == ["0"]
        drop_packets(*(f"tcp sport {port} tcp dport {hub.port + 10000}" for port in dialled_ports(old)))
        publish_with(client, key, CHANNEL, 1)
        old.pause()
        with cluster.wait_for_heir(1, old).connect() as at_heir:
            publish_with(at_heir, key, CHANNEL, 2)
        assert texts(subscriber, 2) == ["1", "2"]
        heal()
        old.resume()
        cluster.wait_healthy()
        assert old.call("PUBLISH", CHANNEL, 3) == 0 and texts(subscriber, 1) == ["3"]


@pytest.mark.parametrize("behind", [0, 12])
def test_a_node_that_is_late_to_a_new_hub_resumes_or_closes_its_subscribers(network, make_cluster, behind):
    """It resumes unless more megabytes have passed than the hub keeps."""
    cluster = make_cluster(spares=1)
    (late,) = set(cluster.nodes) - {node for shard in range(3) for node in cluster.copies(shard)}
    hub, publisher, bus = cluster.primary(0), cluster.primary(1), late.port + 10000
    with late.connect() as missing, late.connect() as quiet, publisher.connect() as client:
        assert missing.call("SUBSCRIBE", CHANNEL)
        assert quiet.call("SUBSCRIBE", "quiet")
        drop_packets(f"udp dport {bus}", f"udp sport {bus}")
        hub.kill()
        cluster.wait_for_heir(0, hub)
        assert client.call("PUBLISH", CHANNEL, "missed") == 0
        for _ in range(behind):
            assert client.call("PUBLISH", f"{{{CHANNEL}}}other", "x" * 1_000_000) == 0
        heal()
        with pytest.raises(ConnectionError) if behind else contextlib.nullcontext():
            assert texts(missing, 1) == ["missed"]
        with pytest.raises(ConnectionError) if behind else contextlib.nullcontext():
            assert quiet.call("PING") == ["pong", ""]


def test_publish_through_a_gateway_counts_the_subscribers_at_every_primary(cluster):
    gateway, channels = cluster.add_gateway(), [CHANNEL, "news{a}", "news{b}"]
    with contextlib.ExitStack() as stack:
        servers = [gateway, cluster.add_gateway(), *(cluster.primary(shard) for shard in (0, 1, 1, 2))]
        subscribers = [stack.enter_context(server.connect()) for server in servers]
        for subscriber in subscribers:
            subscriber.send(("SUBSCRIBE", *channels), ("PSUBSCRIBE", "news*"))
            assert texts(subscriber, 4) == [1, 2, 3, 4]
        for left in 12, 8, 4, 0:
            for channel in channels:
                wait_until(
                    lambda c=channel, n=left: gateway.call("PUBLISH", c, "x") == n, (channel, left), 20
                )
            for subscriber in subscribers[left // 2 - 2 : left // 2]:
                subscriber.close()


@pytest.mark.parametrize("subscribe", [("SUBSCRIBE", "a"), ("SSUBSCRIBE", "a")])
def test_a_subscriber_resumes_or_is_closed_although_its_gateways_next_dials_fail(
    network, make_cluster, subscribe
):
    cluster = make_cluster(shards=1)
    gateway, copies = cluster.add_gateway(), cluster.copies()
    with contextlib.ExitStack() as stack:
        subscriber, *admins = (stack.enter_context(server.connect()) for server in (gateway, *copies))
        assert subscriber.call(*subscribe)
        gateway.pause()
        add_rules("output", *(f"tcp dport {node.port} tcp flags syn counter reject" for node in copies))
        assert sum(admin.call("CLIENT", "KILL", "TYPE", "pubsub") for admin in admins) >= 1
        assert admins[0].call("PUBLISH", "a", "meanwhile") == 0
        gateway.resume()

        def failed_dials():
            rules = subprocess.run(["nft", "list", "ruleset"], capture_output=True, text=True).stdout
            return max(map(int, re.findall(r"packets (\d+)", rules)))

        wait_until(lambda: failed_dials() > 3 or is_readable(subscriber), "dials to fail")
        heal()
        with pytest.raises(ConnectionError) if subscribe[0] == "SSUBSCRIBE" else contextlib.nullcontext():
            assert texts(subscriber, 1) == ["meanwhile"]


@pytest.mark.parametrize("megabytes", [0, 12])
def test_a_new_link_brings_what_the_last_one_lost_or_closes_its_subscriber(network, make_cluster, megabytes):
    """It does so unless more has passed than the hub keeps."""
    cluster = make_cluster(shards=1, replicas=1, spares=1)
    gateway, hub = cluster.add_gateway(), cluster.primary()
    with gateway.connect() as subscriber:
        assert subscriber.call("SUBSCRIBE", "a")
        assert hub.call("PUBLISH", "a", 0) == 1 and texts(subscriber, 1) == ["0"]
        drop_packets(f"tcp sport {hub.port} tcp dport {feed_ports(hub)[0]} tcp flags psh")
        gateway.pause()
        assert hub.call("PUBLISH", "a", 1) == hub.call("CLIENT", "KILL", "TYPE", "pubsub") == 1
        for text in [2, *["x" * 1_000_000] * megabytes]:
            assert hub.call("PUBLISH", "a" if text == 2 else "other", text) == 0
        gateway.resume()
        hub.call("PUBLISH", "a", 3)
        with pytest.raises(ConnectionError) if megabytes else contextlib.nullcontext():
            assert texts(subscriber, 1) == ["1"] and texts(subscriber, 2) == ["2", "3"]


@pytest.mark.slow
def test_a_subscriber_is_closed_if_its_gateway_hears_late_of_a_failover(make_cluster):
    cluster = make_cluster(shards=1)
    gateway, old = cluster.add_gateway(), cluster.primary()
    with gateway.connect() as by_tag, gateway.connect() as by_slot:
        assert by_tag.call("SUBSCRIBE", "{a}") and by_slot.call("SSUBSCRIBE", "a")
        gateway.pause()
        old.kill()
        heir = cluster.wait_for_heir(0, old)
        wait_until(lambda: heir.call("SPUBLISH", "a", "missed") == 0, "the heir to serve")
        heir.call("PUBLISH", "{a}", "by the spare")
        time.sleep(5.1)
        gateway.resume()
        with pytest.raises(ConnectionError):
            by_slot.read()
        with contextlib.suppress(ConnectionError):  # If the spare came too late.
            assert texts(by_tag, 1) == ["by the spare"]


def test_a_hub_that_stays_silent_delays_a_publisher_only_once(make_cluster):
    cluster = make_cluster(replicas=0, node_timeout="60s")
    keys, hub = [cluster.key(1), cluster.key(2)], cluster.primary(0)
    with cluster.add_gateway().connect() as client:
        assert client.call("MGET", *keys) == [None, None]
        hub.pause()
        began = time.monotonic()
        for key in keys * 5:
            assert client.pipeline([("MULTI",), ("SET", key, 1), ("PUBLISH", CHANNEL, 1), ("EXEC",)])[-1] == [
                "OK",
                -1,
            ]
        assert time.monotonic() - began < 20


@pytest.mark.parametrize("kind", ["", "S"])
def test_a_former_primarys_last_messages_come_or_close_their_subscriber(network, make_cluster, kind):
    cluster = make_cluster(shards=1)
    gateway, (old, heir, _) = cluster.add_gateway(), cluster.copies()
    with gateway.connect() as subscriber:
        assert subscriber.call(f"{kind}SUBSCRIBE", "{a}")
        (port,) = re.findall(r" addr=\S+:(\d+)", old.call("CLIENT", "LIST", "TYPE", "pubsub"))
        drop_packets(f"tcp sport {old.port} tcp dport {port}")
        assert old.call(f"{kind}PUBLISH", "{a}", "last") == 1 and heir.call("CLUSTER", "FAILOVER") == "OK"
        numsub = "SHARDNUMSUB" if kind else "NUMSUB"
        wait_until(lambda: heir.call("PUBSUB", numsub, "{a}")[1] == 1, "the subscription to move")
        heal()
        with contextlib.suppress(ConnectionError):
            assert texts(subscriber, 1) == ["last"]


def test_a_message_waits_for_a_subscriber_whose_dial_is_unanswered(network, make_cluster):
    cluster = make_cluster(shards=1)
    gateway, (old, heir, _) = cluster.add_gateway(), cluster.copies()
    with gateway.connect() as subscriber, gateway.connect() as client, heir.connect() as admin:
        assert subscriber.call("SSUBSCRIBE", "a") and client.call("INCR", "a") == 1
        wait_until(lambda: len(admin.call("CLIENT", "LIST").splitlines()) >= 3, "a link that stands by")
        drop_packets(f"tcp dport {heir.port} tcp flags syn")
        assert admin.call("CLUSTER", "FAILOVER") == "OK"
        wait_until(lambda: old.call("ROLE")[0] == "slave", "the hand-over")
        client.send(("SPUBLISH", "a", "first"))
        time.sleep(0.3)
        heal()
        assert client.read() in (0, 1)
        with contextlib.suppress(ConnectionError):  # If it came over 5 s late.
            assert texts(subscriber, 1) == ["first"]


def test_a_publisher_that_changes_shard_needs_no_new_link(network, make_cluster):
    cluster = make_cluster(replicas=0)
    keys = [cluster.key(shard) for shard in range(3)]
    with cluster.add_gateway(hold_time=60).connect(15) as client:
        assert client.call("MGET", *keys) == [None] * 3
        drop_packets(*(f"tcp dport {node.port} tcp flags syn" for node in cluster.nodes))
        for key in keys:
            assert client.pipeline([("MULTI",), ("SET", key, 1), ("PUBLISH", CHANNEL, 1), ("EXEC",)])[-1] == [
                "OK",
                0,
            ]


@pytest.mark.parametrize("spare_stalls", [False, True])
def test_a_backlog_from_another_node_comes_or_closes_its_subscriber(network, make_cluster, spare_stalls):
    cluster = make_cluster(shards=2)
    gateway, (old, spare, heir), publisher = cluster.add_gateway(), cluster.copies(), cluster.primary(1)
    channel = cluster.key(0)
    with gateway.connect() as subscriber, old.connect() as witness:
        assert subscriber.call("SUBSCRIBE", channel)
        (port,) = re.findall(r" addr=\S+:(\d+)", old.call("CLIENT", "LIST", "TYPE", "pubsub"))
        assert witness.call("SUBSCRIBE", channel)
        drop_packets(f"tcp sport {old.port} tcp dport {port}")
        for node in (spare, heir) if spare_stalls else ():
            for port in re.findall(r" addr=\S+:(\d+)", node.call("CLIENT", "LIST", "TYPE", "pubsub")):
                drop_packets(f"tcp sport {node.port} tcp dport {port}")
        assert publisher.call("PUBLISH", channel, "first") == 0 and texts(witness, 1) == ["first"]
        assert heir.call("CLUSTER", "FAILOVER") == "OK"
        while not is_readable(subscriber):
            publisher.call("PUBLISH", channel, "later")
        heal()
        with contextlib.suppress(ConnectionError):
            assert texts(subscriber, 1) == ["first"]


def test_a_message_waits_for_a_subscriber_whose_open_link_is_stalled(network, make_cluster):
    cluster = make_cluster(shards=1, replicas=1, spares=1)
    gateway, (old, heir) = cluster.add_gateway(), cluster.copies()
    with gateway.connect() as subscriber, gateway.connect() as client, heir.connect() as admin:
        assert subscriber.call("SUBSCRIBE", "other") and subscriber.call("SSUBSCRIBE", "a")
        ports = ", ".join(re.findall(r" addr=\S+:(\d+)", admin.call("CLIENT", "LIST")))
        drop_packets(f"tcp sport != {{ {ports} }} tcp dport {heir.port} tcp flags psh")
        assert admin.call("CLUSTER", "FAILOVER") == "OK"
        wait_until(lambda: old.call("ROLE")[0] == "slave", "the hand-over")
        client.send(("SPUBLISH", "a", "first"))
        time.sleep(0.3)
        heal()
        assert client.read() in (0, 1)
        with contextlib.suppress(ConnectionError):  # If it came over 5 s late.
            assert texts(subscriber, 1) == ["first"]


@pytest.mark.slow
def test_a_message_too_large_to_be_kept_is_not_overtaken(make_cluster):
    cluster = make_cluster(replicas=0, node_timeout="60s")
    keys = [cluster.key(1), cluster.key(2)]
    with cluster.add_gateway().connect() as client, cluster.primary(2).connect() as subscriber:
        assert subscriber.call("SUBSCRIBE", CHANNEL)
        for _ in range(4):
            for key, text in zip(keys, ["x" * 9_000_000, "small"], strict=True):
                assert client.pipeline([("MULTI",), ("DEL", key), ("PUBLISH", CHANNEL, text), ("EXEC",)])[-1]
            assert [len(text) for text in texts(subscriber, 2)] == [9_000_000, 5]
