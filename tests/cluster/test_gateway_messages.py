"""Messages through a gateway follow their publisher's earlier commands, and are not lost in silence."""

import contextlib
import itertools
import socket
import ssl
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import wait_until
from test_certificates import issue

PUBLISH = "return redis.call(ARGV[1], ARGV[2], ARGV[3])"


def texts(subscriber, count):
    return [subscriber.read()[-1] for _ in range(count)]


@pytest.mark.parametrize("way", ["PUBLISH", "SPUBLISH", "transaction", "script"])
def test_a_message_follows_its_connections_writes_and_shares_their_fate(make_cluster, way):
    cluster = make_cluster(replicas=0, node_timeout="60s")
    gateway, slow, hub = (
        cluster.add_gateway(hold_time=1, doubt_time=1),
        cluster.primary(1),
        cluster.primary(0),
    )
    written, channel = cluster.key(1), cluster.key(0)
    verb = "SPUBLISH" if way == "SPUBLISH" else "PUBLISH"
    commands = {
        "transaction": [("MULTI",), ("DEL", channel), (verb, channel, "changed"), ("EXEC",)],
        "script": [("EVAL", PUBLISH, 1, channel, verb, channel, "changed")],
    }.get(way, [(verb, channel, "changed")])
    with gateway.connect() as client, hub.connect() as subscriber:
        assert subscriber.call(verb.replace("PUBLISH", "SUBSCRIBE"), channel)
        wait_until(lambda: client.call("SET", written, 0) == "OK", "a link")
        slow.pause()
        assert client.pipeline([("SET", written, 1), *commands, *commands])[-1].code == "INDOUBT"
        assert hub.call(verb, channel, "nothing") == 1 and texts(subscriber, 1) == ["nothing"]
        wait_until(lambda: client.pipeline(commands)[-1] in (1, [0, 1]), "a message that is sent knowingly")
        assert texts(subscriber, 1) == ["changed"]


def test_a_message_shares_the_fate_of_a_write_whose_error_found_its_tls_record_half_sent(
    make_cluster, folder
):
    issue(folder, "root", authority=True)
    files, cluster = issue(folder, "node", "root"), make_cluster(shards=2, replicas=0, node_timeout="60s")
    listening = {"listen_cert_file": files["tls_cert_file"], "listen_key_file": files["tls_key_file"]}
    gateway = cluster.add_gateway(start=False, hold_time=1, doubt_time=1, **listening)
    gateway.tls = ssl.create_default_context(cafile=folder / "root.pem")
    gateway.start()
    incoming, outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
    tls = gateway.tls.wrap_bio(incoming, outgoing, server_hostname=gateway.host)
    write, message = f"SET {cluster.key(0)} 1\r\n".encode(), f"SPUBLISH {cluster.key(1)} 1\r\n".encode()
    with socket.create_connection((gateway.host, gateway.port), 30) as wire:

        def finish(step):
            while True:
                with contextlib.suppress(ssl.SSLWantReadError):
                    return step()
                wire.sendall(outgoing.read())
                incoming.write(wire.recv(65536) or pytest.fail("closed"))

        finish(tls.do_handshake)
        wait_until(lambda: tls.write(write) and finish(tls.read) == b"+OK\r\n", "a link")
        cluster.primary(0).pause()
        tls.write(write)
        tls.write(message)
        wire.sendall(outgoing.read(outgoing.pending - 1))
        held_back = outgoing.read()
        assert finish(tls.read).startswith(b"-INDOUBT")
        wire.sendall(held_back)
        assert finish(tls.read).startswith(b"-INDOUBT An earlier write")
        wait_until(
            lambda: tls.write(message) and finish(tls.read) == b":0\r\n", "a message that is sent knowingly"
        )


def test_a_publishing_script_waits_for_the_one_before_it(make_cluster):
    cluster = make_cluster(replicas=0, node_timeout="60s")
    keys, gateway = [cluster.key(shard) for shard in (2, 1)], cluster.add_gateway()
    channel = "news"
    script = f"return redis.call('Publish', '{channel}', ARGV[1])"
    with gateway.connect() as client, cluster.primary(1).connect() as subscriber:
        assert subscriber.call("SUBSCRIBE", channel) and client.call("MGET", *keys) == [None, None]
        cluster.primary(2).pause()
        client.send(*(("EVAL", script, 1, key, key) for key in keys))
        assert gateway.call("EVAL", script, 1, keys[1], "first") == 1 and texts(subscriber, 1) == ["first"]
        cluster.primary(2).resume()
        assert sorted(texts(subscriber, 2)) == sorted(keys)


def test_no_event_is_lost_while_the_cluster_grows_and_shrinks(make_cluster):
    cluster = make_cluster(shards=1, replicas=0, spares=3, notify_keyspace_events="KE$")
    gateway, keys = cluster.add_gateway(), [f"k{n}" for n in range(8)]

    def change():
        for shards in (4, 2):
            cluster.run("reshard", cluster.address, "--shards", shards, "--yes")

    with gateway.connect() as subscriber, gateway.connect() as client, ThreadPoolExecutor() as pool:
        channels = ["__keyevent@0__:set", *(f"__keyspace@0__:{key}" for key in keys)]
        subscriber.send(("SUBSCRIBE", *channels))
        assert texts(subscriber, len(channels))[-1] == len(channels)
        expected = [[channels[0], key] for key in keys] + [[name, "set"] for name in channels[1:]]
        changing = pool.submit(change)
        for n in itertools.takewhile(lambda _: not changing.done(), itertools.count()):
            assert set(client.pipeline([("SET", key, n) for key in keys] * 30)) == {"OK"}
            assert sorted(subscriber.read()[1:] for _ in expected * 30) == sorted(expected * 30)
        changing.result()


@pytest.mark.parametrize("subscribe", [("SSUBSCRIBE", "a"), ("PSUBSCRIBE", "__key*")])
def test_a_subscriber_whose_links_are_cut_is_closed(make_cluster, subscribe):
    cluster = make_cluster(shards=1)
    gateway, copies = cluster.add_gateway(), cluster.copies()
    with gateway.connect() as subscriber:
        assert subscriber.call(*subscribe)
        gateway.pause()
        assert sum(node.call("CLIENT", "KILL", "TYPE", "pubsub") for node in copies) >= 1
        gateway.resume()
        with pytest.raises(ConnectionError):
            subscriber.read()


def test_a_classic_subscriber_whose_link_is_cut_stays_and_misses_nothing(make_cluster):
    cluster = make_cluster(shards=1)
    gateway, copies = cluster.add_gateway(), cluster.copies()
    with gateway.connect() as subscriber:
        assert subscriber.call("SUBSCRIBE", "a")
        gateway.pause()
        assert sum(node.call("CLIENT", "KILL", "TYPE", "pubsub") for node in copies) == 1
        copies[0].call("PUBLISH", "a", "meanwhile")
        gateway.resume()
        assert gateway.call("PUBLISH", "a", "still here") == 1
        assert texts(subscriber, 2) == ["meanwhile", "still here"]


def test_a_message_far_behind_a_refused_write_is_refused_too(make_cluster):
    cluster = make_cluster(replicas=0, spares=2)
    gateway, lost, kept = cluster.add_gateway(hold_time=0.2), cluster.key(0), cluster.key(1)
    cluster.primary(0).kill()
    with gateway.connect() as client:
        wait_until(lambda: client.call("SET", lost, 1).code == "TRYAGAIN", "a refusal")
        for _ in range(5):
            assert [client.call("SET", lost, 1).code for _ in range(2)] == ["TRYAGAIN"] * 2
            gateway.pause()  # So that all of it has arrived.
            client.send(("SET", lost, 1), *[("SET", kept, "x" * 100)] * 300, ("PUBLISH", kept, "done"))
            gateway.resume()
            assert [client.read() for _ in range(302)][-1].code == "TRYAGAIN"


@pytest.mark.slow
def test_messages_wait_for_a_crowd_of_subscribers_to_move(make_cluster):
    cluster = make_cluster(shards=1)
    gateway, heir = cluster.add_gateway(), cluster.replicas()[0]
    with contextlib.ExitStack() as stack:
        client, *crowd = (stack.enter_context(gateway.connect()) for _ in range(301))
        assert all(subscriber.call("SSUBSCRIBE", "news") for subscriber in crowd)
        assert heir.call("CLUSTER", "FAILOVER") == "OK"
        wait_until(lambda: heir.call("PUBSUB", "SHARDNUMSUB", "news")[1], "the first to move")
        assert client.call("SPUBLISH", "news", "moved") == len(crowd)


def test_a_message_does_not_tell_of_a_write_that_found_no_memory(make_cluster):
    with make_cluster(shards=1, replicas=0, maxmemory="10mb").add_gateway().connect() as client:
        assert any(client.call("SET", n, "x" * 500_000) != "OK" for n in range(100))
        write, message = client.pipeline([("SET", "key", 1), ("PUBLISH", "news", "written")])
        assert (write.code, message.code) == ("OOM", "TRYAGAIN")
        assert client.call("PUBLISH", "news", "full") == 0


def test_a_shard_that_can_store_no_reply_publishes_nothing(make_cluster):
    cluster = make_cluster(hold_time="100ms")
    key, primary = cluster.key(0), cluster.primary(0)
    with cluster.add_gateway(hold_time=3).connect() as client:
        cluster.kill([node for shard in range(3) for node in cluster.replicas(shard)])
        wait_until(lambda: "refusing writes" in primary.log(), "the shard to refuse writes")
        wait_until(lambda: client.call("GET", key) is None, "a link", 15)
        transaction = [("MULTI",), ("GET", key), ("SPUBLISH", key, 1), ("EXEC",)]
        assert client.pipeline(transaction)[-1].code == "NOREPLICAS"
        assert client.call("EVAL_RO", PUBLISH, 1, key, "SPUBLISH", key, 1).code == "NOREPLICAS"


def test_a_subscriber_is_counted_once_while_its_former_primary_is_frozen(make_cluster):
    cluster = make_cluster(shards=4)
    gateways = [cluster.add_gateway() for _ in range(4)]
    channels = [name for n in range(12) for name in (f"city:{n}", f"{{{n}}}")]
    with contextlib.ExitStack() as stack:
        subscribers, publishers = ([stack.enter_context(each.connect()) for each in gateways] for _ in "sp")
        for subscriber, channel in zip(itertools.cycle(subscribers), channels):
            assert subscriber.call("SUBSCRIBE", channel)

        def counts():
            return {
                publisher.call("PUBLISH", channel, "m") for publisher in publishers for channel in channels
            }

        def subscriptions_at(shard):
            return sum(cluster.primary(shard).call("PUBSUB", "NUMSUB", *channels)[1::2])

        wait_until(lambda: counts() == {1}, "every subscriber to be counted")
        shard = max(range(4), key=subscriptions_at)
        (frozen := cluster.primary(shard)).pause()
        cluster.wait_for_heir(shard, frozen)
        time.sleep(3)  # The subscribers have then moved.
        wait_until(lambda: counts() == {1}, "every subscriber to be counted once", timeout=20)
