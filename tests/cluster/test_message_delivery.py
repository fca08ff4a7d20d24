"""A classic message that has been confirmed is delivered in order, or its subscriber is closed."""

import contextlib
import time

import pytest
from harness import Error, wait_until
from harness.network import drop_packets, private_network
from message_traffic import MessageTraffic
from test_hub_changes import hand_over, spares_of
from test_links import dialled_ports
from test_message_order import CHANNEL, heal, publish_with, texts

pytestmark = pytest.mark.slow


@pytest.fixture
def network():
    with private_network():
        yield


def test_a_hub_that_is_cut_off_with_a_publisher_confirms_nothing_that_is_lost(network, make_cluster):
    cluster = make_cluster(shards=1, spares=2)
    (listener, sender), (hub, *replicas) = spares_of(cluster, 1), cluster.copies()
    with listener.connect() as subscriber, sender.connect() as client:
        assert subscriber.call("SUBSCRIBE", CHANNEL)
        assert client.call("PUBLISH", CHANNEL, 0) == 0 and texts(subscriber, 1) == ["0"]
        others = {port for node in (listener, *replicas) for port in dialled_ports(node)}
        for node in hub, sender:
            drop_packets(f"udp dport {node.port + 10000}", f"udp sport {node.port + 10000}")
        drop_packets(f"tcp dport {hub.port + 10000} tcp flags syn")
        drop_packets(
            *(f"tcp dport {port}" for port in others),
            *(f"tcp sport {port}" for port in others | dialled_ports(hub)),
        )
        wait_until(lambda: any(node.call("ROLE")[0] == "master" for node in replicas), "an heir")
        time.sleep(3.5)  # The other side has forgotten the old hub.
        client.send(("PUBLISH", CHANNEL, 1))
        time.sleep(0.5)
        heal()
        answer = client.read()
        cluster.wait_healthy()
        assert client.call("PUBLISH", CHANNEL, 2) == 0
        heard = list(iter(lambda: subscriber.read()[-1], "2"))
        assert heard == ["1"] or (isinstance(answer, Error) and answer.code == "INDOUBT" and heard == [])


@pytest.mark.parametrize("end", ["failover", "restart of the shard", "removal of the shard"])
def test_a_writes_last_message_outlives_its_primary(network, make_cluster, end):
    cluster = make_cluster(shards=2, replicas=2 if end == "failover" else 0, spares=1)
    (listener,), hub, (old, *_), key = (
        spares_of(cluster, 2),
        cluster.primary(0),
        cluster.copies(1),
        cluster.key(1),
    )
    with listener.connect() as subscriber, old.connect() as client:
        assert subscriber.call("SUBSCRIBE", CHANNEL)
        publish_with(client, key, CHANNEL, 0)
        assert texts(subscriber, 1) == ["0"]
        drop_packets(*(f"tcp sport {port} tcp dport {hub.port + 10000}" for port in dialled_ports(old)))
        publish_with(client, key, CHANNEL, "last")
        if end == "removal of the shard":
            cluster.run("reshard", cluster.address, "--shards", 1, "--yes")
        old.kill()
        if end == "restart of the shard":
            old.start()
        assert texts(subscriber, 1) == ["last"] and subscriber.call("PING") == ["pong", ""]


def test_a_subscriber_at_a_node_that_is_cut_off_is_closed(network, make_cluster):
    cluster = make_cluster(shards=1, replicas=0, spares=1, node_timeout="60s")
    (listener,), hub = spares_of(cluster, 1), cluster.primary()
    with listener.connect() as subscriber:
        assert subscriber.call("SUBSCRIBE", CHANNEL)
        drop_packets(f"tcp dport {hub.port + 10000}", f"tcp sport {hub.port + 10000}")
        assert hub.call("PUBLISH", CHANNEL, "unheard") == 0
        subscriber.socket.settimeout(15)
        with pytest.raises(ConnectionError):
            subscriber.read()


def test_a_stopping_hub_loses_nothing_of_a_publisher_that_hears_of_that_late(network, cluster):
    hub, origin, gateway = cluster.primary(0), cluster.primary(1), cluster.add_gateway()
    with MessageTraffic() as traffic:
        traffic.subscribe(gateway)
        traffic.subscribe(cluster.replicas(2)[0])
        for key in cluster.key(1), None:
            traffic.publish(gateway, key)
            traffic.publish(origin, key)
        traffic.await_messages()
        drop_packets(f"udp dport {origin.port + 10000}")
        hub.terminate()
        heal()
        traffic.await_messages()
        traffic.check()


def test_subscribers_stay_open_through_failovers_hand_overs_and_reshardings(make_cluster):
    cluster = make_cluster(shards=2, spares=4)
    gateway = cluster.add_gateway()
    listener, sender, *_ = spares_of(cluster, 2)
    with MessageTraffic() as traffic:
        for server in gateway, listener:
            traffic.subscribe(server)
        traffic.publish(sender)
        for key in cluster.key(0), cluster.key(1), None:
            traffic.publish(gateway, key)
        for shard in range(2):
            traffic.await_messages()
            hand_over(cluster.replicas(shard)[0])
            cluster.wait_healthy()
            traffic.await_messages()
            if (old := cluster.primary(shard)) not in (listener, sender):
                old.kill()
                cluster.wait_for_heir(shard, old)
                old.start()
                cluster.wait_healthy()
        for shards in 3, 1:
            traffic.await_messages()
            cluster.run("reshard", cluster.address, "--shards", shards, "--yes")
        traffic.await_messages()
        assert traffic.check() == 0


def test_replies_keep_their_order_when_writes_between_messages_are_left_in_doubt(make_cluster):
    cluster = make_cluster(shards=2, node_timeout="2s", evict_after="1s")
    (primary, *replicas), key, channel = cluster.copies(1), cluster.key(1), "news"
    hub_replicas = cluster.replicas(0)
    with primary.connect() as client, primary.connect() as subscriber:
        assert subscriber.call("SUBSCRIBE", channel) and client.call("SET", key, 0) == "OK"
        for node in replicas:
            node.pause()
        hub_replicas[0].pause()
        client.send(
            ("PUBLISH", channel, 1), ("ECHO", "a"), ("SET", key, 1), ("PUBLISH", channel, 2), ("ECHO", "b")
        )
        time.sleep(0.3)
        hub_replicas[0].resume()
        first, a, write, second, b = (client.read() for _ in range(5))
        assert (first, a, write.code, b) == (1, "a", "INDOUBT", "b") and second.code == "INDOUBT"
        assert client.call("PUBLISH", channel, 3) == 1 and texts(subscriber, 2) == ["1", "3"]


def test_a_backup_holds_no_message_and_a_restore_disturbs_no_subscriber(make_cluster, folder):
    cluster = make_cluster(shards=1, replicas=0)
    node = cluster.primary()
    with node.connect() as subscriber, node.connect() as client:
        assert subscriber.call("SUBSCRIBE", CHANNEL)
        noise = "".join(f"{hash(str(n)):x}" for n in range(20_000))
        publish_with(client, "key", CHANNEL, noise)
        assert texts(subscriber, 1) == [noise]
        cluster.run("backup", cluster.address, folder / "backup")
        assert sum(path.stat().st_size for path in (folder / "backup").iterdir()) < len(noise) / 8
        assert client.call("PUBLISH", CHANNEL, 1) == 1
        cluster.run("restore", cluster.address, folder / "backup", "--replace", "--yes")
        assert client.call("PUBLISH", CHANNEL, 2) == 1 and texts(subscriber, 2) == ["1", "2"]
        assert client.call("GET", "key") == "1"


@pytest.mark.parametrize("megabytes", [5, 100])
def test_a_dead_hub_refuses_plain_messages_and_no_write(make_cluster, megabytes):
    """A few of the writes' messages wait for its return. Beyond those, their subscribers are closed."""
    cluster = make_cluster(replicas=0)
    hub, origin, key = cluster.primary(0), cluster.primary(1), cluster.key(1)
    channel, healthy = "news", cluster.key(1)
    gateway = cluster.add_gateway(hold_time=1)
    with cluster.primary(2).connect() as subscriber, origin.connect() as client:
        assert subscriber.call("SUBSCRIBE", channel)
        hub.kill()
        wait_until(lambda: all("fail" in n.call("CLUSTER", "NODES") for n in cluster.awake()), "the news")
        for server in origin, gateway:
            assert server.call("PUBLISH", channel, "refused").code == "TRYAGAIN"
            assert server.call("SPUBLISH", healthy, "unharmed") == 0
        with gateway.connect(timeout=10) as other:
            assert other.pipeline([("PUBLISH", channel, 1), ("SPUBLISH", healthy, 1)] * 50)[1::2] == [0] * 50
        script = "redis.call('PUBLISH', ARGV[1], ARGV[2]) return redis.call('INCR', KEYS[1])"
        before = origin.heap()
        for n in range(megabytes):
            assert client.call("EVAL", script, 1, key, channel, "x" * 1_000_000) == n + 1
        assert origin.heap() - before < 60_000_000
        hub.start()
        assert [len(text) for text in texts(subscriber, 5)] == [1_000_000] * 5
        with pytest.raises(ConnectionError) if megabytes > 5 else contextlib.nullcontext():
            assert hub.call("PUBLISH", channel, "last") == 0 and texts(subscriber, 1) == ["last"]


def test_transactions_that_only_publish_cannot_fill_a_node_while_their_hub_is_dead(make_cluster):
    cluster = make_cluster(replicas=0)
    origin, channel = cluster.primary(1), "news"
    cluster.primary(0).kill()
    wait_until(lambda: "TRYAGAIN" in str(origin.call("PUBLISH", channel, "refused")), "the hub to be missed")
    before = origin.heap()
    with contextlib.ExitStack() as cleanup:
        clients = [cleanup.enter_context(origin.connect()) for _ in range(40)]
        for client in clients:
            client.send(("MULTI",), ("PUBLISH", channel, "x" * 3_000_000), ("EXEC",))
            assert (client.read(), client.read()) == ("OK", "QUEUED")
        assert origin.heap() - before < 60_000_000
        assert {client.read().code for client in clients} == {"INDOUBT"}


def test_a_recovery_that_gives_up_a_kept_message_closes_its_subscribers(network, make_cluster):
    cluster = make_cluster(replicas=0, spares=1)
    hub, origin = cluster.primary(0), cluster.primary(1)
    with cluster.primary(2).connect() as subscriber, origin.connect() as client:
        assert subscriber.call("SUBSCRIBE", CHANNEL)
        publish_with(client, cluster.key(1), CHANNEL, 0)
        assert texts(subscriber, 1) == ["0"]
        drop_packets(*(f"tcp sport {port} tcp dport {hub.port + 10000}" for port in dialled_ports(origin)))
        publish_with(client, cluster.key(1), CHANNEL, "given up")
        origin.kill()
        wait_until(lambda: cluster.shard(1)["state"] == "down", "the shard to be down")
        cluster.run("recover", cluster.address, "--shard", 1, "--yes", *cluster.gone())
        with pytest.raises(ConnectionError):
            subscriber.read()


def test_a_shard_that_goes_down_with_a_kept_message_closes_its_subscribers(network, make_cluster):
    cluster = make_cluster(replicas=0)
    hub, origin, channel = cluster.primary(0), cluster.primary(1), cluster.key(2)
    with hub.connect() as direct, cluster.add_gateway().connect() as indirect, origin.connect() as client:
        assert direct.call("SUBSCRIBE", channel) and indirect.call("SUBSCRIBE", channel)
        publish_with(client, cluster.key(1), channel, 0)
        assert texts(direct, 1) == texts(indirect, 1) == ["0"]
        drop_packets(*(f"tcp sport {port} tcp dport {hub.port + 10000}" for port in dialled_ports(origin)))
        publish_with(client, cluster.key(1), channel, "kept")
        origin.kill()
        for subscriber in direct, indirect:
            with pytest.raises(ConnectionError):
                subscriber.read()
