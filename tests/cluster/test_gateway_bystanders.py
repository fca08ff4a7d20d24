"""Through a gateway, trouble with one request, shard or client stays with it."""

import contextlib
import time

import pytest
from harness import wait_until


def home_of(cluster, gateway):
    return next(node for node in cluster.nodes if gateway.info("server")["process_id"] == str(node.pid))


@pytest.mark.parametrize("between", [[], [("PUBLISH", "news", 1)]], ids=["read", "unread"])
def test_a_write_in_doubt_makes_way_for_other_shards(make_cluster, between):
    cluster = make_cluster(replicas=0, spares=2)
    gateway = cluster.add_gateway(hold_time=60, doubt_time=60)
    lost, kept, primary = cluster.key(0), cluster.key(1), cluster.primary(0)
    with gateway.connect(20) as client, gateway.connect(90) as alone:
        assert client.pipeline([("INCR", lost), ("INCR", kept)]) == [1, 1]
        primary.pause()
        alone.send(("INCR", lost + "alone"))
        client.send(("INCR", lost), *between, ("INCR", kept))
        assert client.read().code == "INDOUBT"
        assert [client.read() for _ in range(len(between) + 1)][-1] == 2
        primary.resume()
        assert alone.read() == 1  # It holds nothing up, so it waits for its true reply.


def test_commands_with_no_key_leave_a_shard_that_cannot_be_reached(make_cluster):
    cluster = make_cluster()
    gateway = cluster.add_gateway()
    home = home_of(cluster, gateway)
    spared = next(copies for shard in range(3) if home not in (copies := cluster.copies(shard)))
    doomed = [node for node in cluster.nodes if node not in spared]  # With the majority, so no map says so.
    for node in doomed:
        node.pause()
    cluster.kill(doomed)
    assert len(gateway.call("TIME")) == 2


@pytest.mark.parametrize("refusing", [0, 1, 2])
def test_only_the_hubs_shard_stops_messages_by_refusing_writes(make_cluster, refusing):
    cluster = make_cluster()
    gateway, copies = cluster.add_gateway(), [cluster.copies(shard) for shard in range(3)]
    for shard, (_, replica, _) in enumerate(copies):  # So that no shard has a copy to lend.
        replica.kill()
        assert cluster.call("SET", cluster.key(shard), 1) == "OK"
    (primary, *replicas), key, healthy = (
        copies[refusing],
        cluster.key(refusing),
        cluster.key((refusing + 1) % 3),
    )
    cluster.kill(replicas)
    wait_until(lambda: "NOREPLICAS" in primary.call("SET", key, 1), "the shard to refuse writes")
    reply = gateway.call("PUBLISH", "news", 1)
    assert reply.code == "NOREPLICAS" if refusing == 0 else reply == 0
    with gateway.connect() as client:
        assert (
            client.pipeline([("MULTI",), ("SET", healthy, 2), ("PUBLISH", "news", 2), ("EXEC",)])[-1][0]
            == "OK"
        )


def test_a_shard_drops_the_replies_of_idle_clients(make_cluster):
    cluster = make_cluster(shards=1, replicas=0)
    gateway, node = cluster.add_gateway(), cluster.primary()
    with contextlib.ExitStack() as stack:
        workers = [stack.enter_context(gateway.connect()) for _ in range(20)]
        for worker in workers:
            worker.send(("BLPOP", "jobs", 0))
        wait_until(lambda: node.info()["blocked_clients"] == "20", "the workers")
        assert node.call("RPUSH", "jobs", *["x" * 100_000] * 21) == 21
        assert all(worker.read() for worker in workers) and gateway.call("LPOP", "jobs")
        wait_until(lambda: int(node.info()["gateway_reply_bytes"]) < 50_000, "the replies to go", 15)


@pytest.mark.slow
def test_a_gateway_does_not_count_its_own_stall(make_cluster):
    cluster = make_cluster(shards=1, replicas=0)
    gateway, node = cluster.add_gateway(hold_time=2, doubt_time=2), cluster.primary()
    with gateway.connect() as in_doubt, gateway.connect() as unsent:
        assert in_doubt.call("INCR", "a") == unsent.call("INCR", "b") == 1
        node.pause()
        in_doubt.send(("INCR", "a"))
        assert unsent.call("PING") == "PONG"
        node.kill()
        unsent.send(("INCR", "b"))
        wait_until(lambda: gateway.metric("requests_waiting") == 2, "both to wait")
        gateway.pause()
        cluster.start()
        time.sleep(2.5)
        gateway.resume()
        assert in_doubt.read() == unsent.read() == 2


@pytest.mark.parametrize("command", [("BLPOP", "q", 0), ("SSUBSCRIBE", "q")])
def test_a_crowd_opens_its_links_a_few_at_a_time(make_cluster, command):
    cluster = make_cluster(shards=1, replicas=0)
    gateway, node = cluster.add_gateway(hold_time=60), cluster.primary()
    with contextlib.ExitStack() as stack:
        crowd = [stack.enter_context(gateway.connect()) for _ in range(100)]
        assert all(client.call("PING") for client in crowd)
        read = gateway.metric("commands_total")
        node.pause()
        for client in crowd:
            client.send(command)
        if command[0] == "BLPOP":  # A subscription is not counted until a node has allowed it.
            wait_until(lambda: gateway.metric("commands_total") == read + 100, "the gateway to read them")
        assert gateway.metric("links") < 30
        node.resume()
        if command[0] == "BLPOP":
            wait_until(lambda: int(node.info()["connected_clients"]) > 100, "a link for each")
        else:
            assert all(client.read()[2] == 1 for client in crowd) and gateway.metric("links") < 30


@contextlib.contextmanager
def stuck_loading(node, key, witness):
    """Restarts it, and lets it run in short slices until the witness has heard that it is loading."""
    fill = "for n = 1, 10000 do redis.call('set', KEYS[1] .. ARGV[1] .. ':' .. n, n) end return 1"
    assert all(node.call("EVAL", fill, 1, key, batch) for batch in range(100))
    node.kill()
    node.start(wait=False)

    def heard():
        node.resume()
        time.sleep(0.002)
        node.pause()
        return "is loading" in str(witness.call("GATEWAY", "MAP"))

    wait_until(heard, "news of the load")
    yield
    node.resume()


@pytest.mark.slow
def test_a_loading_shard_is_waited_for_unless_others_wait_behind_it(make_cluster):
    cluster = make_cluster(shards=2, replicas=0, spares=3, node_timeout="30s")
    gateway, node = cluster.add_gateway(hold_time=4), cluster.primary(0)
    slow, other = cluster.key(0), cluster.key(1)
    with gateway.connect() as patient, gateway.connect() as shared:
        assert shared.pipeline([("INCR", slow), ("INCR", other)]) == [1, 1]
        with stuck_loading(node, slow, cluster.primary(1)):
            patient.send(("INCR", slow))
            refusal, count = shared.pipeline([("INCR", slow), ("INCR", other)])
            assert "is loading" in refusal and count == 2
            time.sleep(3)
        assert patient.read() == 2


@pytest.mark.slow
def test_the_wait_for_a_loading_shard_counts_from_when_others_wait_behind_it(make_cluster):
    cluster = make_cluster(shards=2, replicas=0, spares=3, node_timeout="30s")
    gateway, node, other = cluster.add_gateway(hold_time=60), cluster.primary(0), cluster.primary(1)
    writes = [("INCR", cluster.key(0)), ("INCR", cluster.key(1))]
    with gateway.connect() as client:
        assert client.pipeline(writes) == [1, 1]
        with stuck_loading(node, cluster.key(0), other):
            wait_until(lambda: 'shards{state="down"} 1' in gateway.http("/metrics"), "the gateway to hear")
            other.pause()
            client.send(*writes)
            time.sleep(2.5)
            resumed = time.monotonic()
            other.resume()
            assert "is loading" in client.read() and time.monotonic() > resumed + 1.5
            assert client.read() == 2


def test_an_mget_of_large_values_takes_no_link_for_each(make_cluster):
    gateway = make_cluster(shards=1, replicas=0).add_gateway()
    keys = [f"page{i}" for i in range(60)]
    with gateway.connect() as client:
        for key in keys:
            assert client.call("SET", key, "x" * 140_000) == "OK"
        assert client.call("CONFIG", "SET", "maxclients", 20) == "OK"
        for _ in range(5):
            assert [len(value) for value in client.call("MGET", *keys)] == [140_000] * len(keys)
