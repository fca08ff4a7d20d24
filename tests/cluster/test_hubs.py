"""A message to a channel with no hash tag reaches its subscribers while hubs change, or they are closed."""

import itertools
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import key_slot, wait_until


def texts(subscriber, count):
    return [subscriber.read()[-1] for _ in range(count)]


@pytest.mark.parametrize("fault", ["kill", "pause", "terminate"])
def test_no_message_is_lost_or_repeated_while_its_hub_fails_over(cluster, fault):
    hub, publisher, bystander = (cluster.primary(shard) for shard in range(3))
    channel = next(name for n in range(99) if key_slot(name := f"news{n}") % 8 == 0)
    heirs, sent = cluster.replicas(0), []
    with cluster.add_gateway().connect() as through_gateway, bystander.connect() as direct:
        assert through_gateway.call("SUBSCRIBE", channel) and direct.call("SUBSCRIBE", channel)

        def publish():
            sent.append(str(len(sent)))
            publisher.call("PUBLISH", channel, sent[-1])
            return any(node.call("ROLE")[0] == "master" for node in heirs)

        for _ in range(50):
            publish()
        getattr(hub, fault)()
        wait_until(publish, "the take-over")
        for _ in range(50):
            publish()
        assert texts(direct, len(sent)) == sent and texts(through_gateway, len(sent)) == sent


def test_a_message_that_is_sent_again_skips_those_who_have_subscribed_since(cluster):
    hub, publisher, bystander = (cluster.primary(shard) for shard in range(3))
    channel = next(name for n in range(99) if key_slot(name := f"news{n}") % 8 == 0)
    with bystander.connect() as early, bystander.connect() as late:
        assert early.call("SUBSCRIBE", channel)
        hub.pause()
        publisher.call("PUBLISH", channel, "before")
        cluster.wait_for_heir(0, hub)
        assert late.call("SUBSCRIBE", channel) and texts(early, 1) == ["before"]
        publisher.call("PUBLISH", channel, "after")
        assert texts(early, 1) == texts(late, 1) == ["after"]


def is_linked(hub, node_id):
    return any(node_id in link and "pubsub" in link for link in hub.call("CLUSTER", "LINKS"))


@pytest.mark.slow
def test_a_node_whose_link_to_a_live_hub_broke_closes_its_subscribers(make_cluster):
    cluster = make_cluster(shards=1, replicas=0, spares=1, node_timeout="60s")
    hub = cluster.primary()
    (spare,) = (node for node in cluster.nodes if node is not hub)
    assert spare.call("CONFIG", "SET", "subscriber-backlog", "1gb") == "OK"
    with spare.connect() as by_name, spare.connect() as by_pattern:
        assert by_name.call("SUBSCRIBE", "news") and by_pattern.call("PSUBSCRIBE", "other*")
        spare_id = spare.call("CLUSTER", "MYID")
        wait_until(lambda: is_linked(hub, spare_id), "the link")
        spare.pause()
        for _ in range(20):  # More than the sockets hold, and less than the hub keeps for a link.
            assert hub.call("PUBLISH", "news", "x" * 1_000_000) == 0
        wait_until(lambda: not is_linked(hub, spare_id), "the hub to give the link up")
        spare.resume()
        for subscriber in by_name, by_pattern:
            with pytest.raises(ConnectionError):
                texts(subscriber, 20)
    with spare.connect() as again:
        assert again.call("SUBSCRIBE", "news") and hub.call("PUBLISH", "news", "a") == 0
        assert texts(again, 1) == ["a"]


@pytest.mark.slow
def test_a_node_that_falls_too_far_behind_its_hub_closes_its_subscribers(make_cluster):
    cluster = make_cluster(shards=1, replicas=0, spares=1, node_timeout="60s")
    hub = cluster.primary()
    (spare,) = (node for node in cluster.nodes if node is not hub)
    assert spare.call("CONFIG", "SET", "subscriber-backlog", "1gb") == "OK"
    burst = "for i = 1, 60 do redis.call('PUBLISH', 'news', ARGV[1]) end"
    with spare.connect() as subscriber:
        assert subscriber.call("SUBSCRIBE", "news")
        spare_id = spare.call("CLUSTER", "MYID")
        wait_until(lambda: is_linked(hub, spare_id), "the link")
        spare.pause()
        # On a slow machine the link may break before it is full.
        while hub.info()["pubsub_messages_dropped"] == "0" and is_linked(hub, spare_id):
            assert hub.call("EVAL", burst, 0, "x" * 1_000_000) is None
        spare.resume()
        with pytest.raises(ConnectionError):
            texts(subscriber, 1000)


def test_no_message_is_lost_while_hubs_move_with_their_slots(make_cluster):
    cluster = make_cluster(shards=4, replicas=0, spares=2)
    idle = [node for node in cluster.nodes if node not in map(cluster.primary, range(4))]
    channels = [f"news{n}" for n in range(16)]

    def change():
        for shards in (2, 4, 1):
            cluster.run("reshard", cluster.address, "--shards", shards, "--yes")

    with idle[0].connect() as subscriber, idle[1].connect() as client, ThreadPoolExecutor() as pool:
        subscriber.send(("SUBSCRIBE", *channels))
        assert texts(subscriber, len(channels))[-1] == len(channels)
        changing = pool.submit(change)
        for n in itertools.takewhile(lambda _: not changing.done(), itertools.count()):
            client.pipeline(("PUBLISH", channel, n) for channel in channels)
            assert texts(subscriber, len(channels)) == [str(n)] * len(channels)
        changing.result()


def test_a_message_does_not_tell_of_a_write_that_was_redirected(cluster):
    node, elsewhere = cluster.primary(0), cluster.key(1)
    with node.connect() as subscriber, node.connect() as client:
        assert subscriber.call("SUBSCRIBE", "news")
        write, message = client.pipeline([("SET", elsewhere, 1), ("PUBLISH", "news", "written")])
        assert (write.code, message.code) == ("MOVED", "TRYAGAIN")
        assert client.pipeline([("GET", elsewhere), ("PUBLISH", "news", "read")])[1] == 1
        assert texts(subscriber, 1) == ["read"]


@pytest.mark.slow
def test_a_primary_that_wakes_deposed_sends_no_message_that_it_held(make_cluster):
    cluster = make_cluster(shards=3, spares=1)
    old, replicas, key = cluster.primary(1), cluster.replicas(1), cluster.key(1)
    channel = next(name for n in range(99) if key_slot(name := f"news{n}") % 8 == 0)
    script = "redis.call('SET', KEYS[1], ARGV[2]) return redis.call('PUBLISH', ARGV[1], ARGV[2])"
    with cluster.primary(2).connect() as subscriber, old.connect() as client:
        assert subscriber.call("SUBSCRIBE", channel)
        assert client.call("EVAL", script, 1, key, channel, 0) == 0 and texts(subscriber, 1) == ["0"]
        for node in replicas:
            node.pause()
        client.send(("EVAL", script, 1, key, channel, 1))
        assert [old.call("PING") for _ in range(2)] == ["PONG"] * 2
        old.pause()
        for node in replicas:
            node.resume()
        cluster.wait_for_heir(1, old)
        cluster.call("EVAL", script, 1, key, channel, 2)
        heard = list(iter(lambda: subscriber.read()[-1], "2"))
        old.resume()
        cluster.wait_healthy()
        old.call("PUBLISH", channel, 3)
        assert heard in ([], ["1"]) and texts(subscriber, 1) == ["3"]


def test_a_slow_message_does_not_keep_later_ones_until_a_hand_over(cluster):
    old, heir, key = cluster.primary(1), cluster.replicas(1)[0], cluster.key(1)
    channel = next(name for n in range(99) if key_slot(name := f"news{n}") % 8 == 0)
    script = "for _ = 1, ARGV[1] do end redis.call('SET', KEYS[1], 1) return redis.call('PUBLISH', 0, 1)"
    with cluster.primary(2).connect() as subscriber, old.connect() as client:
        assert subscriber.call("SUBSCRIBE", channel)
        assert client.call("PUBLISH", channel, 0) == 0 and texts(subscriber, 1) == ["0"]
        for power in itertools.count(18):
            began = time.monotonic()
            assert client.call("EVAL", script, 1, key, 2**power) == 0
            if time.monotonic() - began > 0.15:
                break
        assert client.call("PUBLISH", channel, 1) == 0 and heir.call("CLUSTER", "FAILOVER") == "OK"
        wait_until(lambda: old.call("ROLE")[0] == "slave", "the hand-over")
        assert client.call("PUBLISH", channel, 2) == 0 and texts(subscriber, 1) == ["1"]


def test_a_message_does_not_tell_of_a_write_that_found_no_memory(make_cluster):
    node = make_cluster(shards=1, replicas=0, maxmemory="10mb").primary()
    with node.connect() as client:
        assert any(client.call("SET", n, "x" * 500_000) != "OK" for n in range(100))
        write, message = client.pipeline([("SET", "key", 1), ("PUBLISH", "news", "written")])
        assert (write.code, message.code) == ("OOM", "TRYAGAIN")
        assert client.call("PUBLISH", "news", "full") == 0


def test_a_hub_that_wakes_replaced_gives_its_subscribers_what_they_missed(cluster):
    hub = cluster.primary(0)
    channel = next(name for n in range(99) if key_slot(name := f"news{n}") % 8 == 0)
    with hub.connect() as subscriber:
        assert subscriber.call("SUBSCRIBE", channel)
        hub.pause()
        assert cluster.wait_for_heir(0, hub).call("PUBLISH", channel, "missed") == 0
        hub.resume()
        assert texts(subscriber, 1) == ["missed"]


@pytest.mark.slow
@pytest.mark.parametrize("old_hub", ["running", "paused"])
def test_a_message_that_is_sent_again_in_its_own_turn_arrives(make_cluster, old_hub):
    """Each turn of the sender is long. Its hub changes amid them, or just before them and then falls silent."""
    # The new hub confirms nothing until it has evicted a paused replica.
    evict_after = "2s" if old_hub == "paused" else "20s"
    cluster = make_cluster(shards=3, spares=2, node_timeout="20s", evict_after=evict_after)
    copies = [node for shard in range(3) for node in cluster.copies(shard)]
    listener, sender = (node for node in cluster.nodes if node not in copies)
    channel = next(name for n in range(99) if key_slot(name := f"news{n}") % 8 == 0)
    old, heir, _ = cluster.copies(0)
    with listener.connect() as subscriber, sender.connect() as client, heir.connect() as admin:
        assert subscriber.call("SUBSCRIBE", channel)
        client.call("PUBLISH", channel, "first")
        assert texts(subscriber, 1) == ["first"]
        admin.send(("CLUSTER", "FAILOVER"))
        if old_hub == "paused":
            wait_until(lambda: min(client.call("CLUSTER", "SLOTS"))[2][1] == heir.port, "the news")
            old.pause()
        # A slow command ends the client's share of a turn, so each message is stamped inside the next.
        slow, sent, until = (
            ("COMMAND", "LIST", "FILTERBY", "PATTERN", "*[" + "x" * 1000 + "]"),
            0,
            time.time() + 0.7,
        )
        while time.time() < until:
            client.pipeline(each for n in range(100) for each in (slow, ("PUBLISH", channel, sent + n)))
            sent += 100
        assert admin.read() == "OK" and heir.call("ROLE")[0] == "master"
        for n in range(sent):
            assert texts(subscriber, 1) == [str(n)]
