"""What a gateway's refusal means for the requests that its client had already sent."""

import pytest
from harness import Error, wait_until
from test_overload import SHED, Flood, slow_push


@pytest.fixture
def cluster(make_cluster):
    return make_cluster(shards=2, replicas=0, spares=1)


def across_an_outage(cluster, first, later):
    """Sends all in one write. The first meets a shard that is down, and the others start once it is back."""
    gateway, node, permit = cluster.add_gateway(hold_time=1), cluster.primary(0), cluster.key(1, "permit")
    with gateway.connect() as client:
        wait_until(lambda: client.call("SET", cluster.key(0), "old") == "OK", "a first write")
        node.kill()
        wait_until(lambda: isinstance(client.call("GET", cluster.key(0)), Error), "the outage")
        client.send(first, ("BLPOP", permit, 0), *later)
        assert client.read().code in ("TRYAGAIN", "INDOUBT")
        node.start()
        wait_until(lambda: gateway.call("SET", cluster.key(0, "probe"), 1) == "OK", "the shard")
        wait_until(lambda: gateway.call("RPUSH", permit, 1) == 1, "the permit")
        replies = [client.read() for _ in range(len(later) + 1)]
        wait_until(lambda: client.call("GET", cluster.key(0)) == "old", "a read of the unchanged key", 20)
    return replies[1:]


@pytest.mark.parametrize("first", [("SET", "first"), ("GET",)])
def test_a_request_for_the_same_slot_is_refused_too(cluster, first):
    key = cluster.key(0)
    later = [("SET", key, "second"), ("MULTI",), ("SET", key, "third"), ("EXEC",), ("FLUSHALL",)]
    replies = across_an_outage(cluster, (first[0], key, *first[1:]), later)
    assert [str(reply).split()[0] for reply in replies] == [
        "TRYAGAIN",
        "OK",
        "QUEUED",
        "TRYAGAIN",
        "TRYAGAIN",
    ]


def test_no_write_runs_behind_a_flush_that_has_failed(cluster):
    (reply,) = across_an_outage(cluster, ("FLUSHALL",), [("SET", cluster.key(1), 1)])
    assert reply.startswith("TRYAGAIN")


def test_a_transaction_does_not_run_behind_its_refused_watch(cluster):
    key = cluster.key(0)
    assert across_an_outage(cluster, ("WATCH", key), [("MULTI",), ("SET", key, 1), ("EXEC",)])[-1] is None


def test_a_refused_watch_has_no_effect_on_what_is_sent_after_its_reply(cluster):
    gateway, lost, kept = cluster.add_gateway(hold_time=5), cluster.key(0), cluster.key(1)
    cluster.primary(0).kill()
    assert gateway.call("GET", lost).code == "TRYAGAIN"
    for count in range(1, 6):
        with gateway.connect() as client:
            assert client.call("WATCH", lost).code == "TRYAGAIN"
            assert client.pipeline([("MULTI",), ("INCR", kept), ("EXEC",)])[-1] == [count]


def test_nothing_overtakes_a_shed_request_at_its_other_slots(cluster):
    for node in cluster.nodes:
        assert node.call("ACL", "SETUSER", "flood", "on", ">secret", "~*", "+@all") == "OK"
    flooded, other = cluster.key(0), cluster.key(1)

    def batch(key, n):
        return [slow_push(flooded + key, n), ("DEL", flooded, other), ("SET", other, n)]

    with Flood(cluster.add_gateway(), batch) as flood:
        flood.wait_for_shedding()
    pairs = [replies[1:] for batches in flood.replies.values() for replies in batches]
    assert [SHED, SHED] in pairs and [SHED, "OK"] not in pairs


def scripted(*command):
    return ("EVAL", "return redis.call(unpack(ARGV))", 0, *command)


@pytest.mark.parametrize(
    "requests",
    [
        [scripted("SET", "k", 2), ("DEL", "k")],
        [("SET", "k", 2), scripted("DEL", "k")],
        [("SET", "k", 2), ("FLUSHALL",)],
        [("SET", "other", 1), ("MULTI",), ("GET", "k"), ("PUBLISH", "news", 1), ("EXEC",), ("DEL", "k")],
    ],
)
def test_no_deletion_overtakes_what_a_full_shard_has_refused(make_cluster, requests):
    cluster = make_cluster(shards=1, replicas=0, maxmemory="8mb")
    with cluster.add_gateway().connect() as client:
        assert client.call("SET", "k", 1) == "OK"
        wait_until(lambda: isinstance(client.call("RPUSH", "ballast", "x" * 200_000), Error), "a full shard")
        assert cluster.primary().call("CONFIG", "SET", "maxmemory", "4mb") == "OK"
        assert client.pipeline(requests)[0].code == "OOM" and client.call("GET", "k") == "1"
        assert client.call("FLUSHALL") == "OK"


def test_a_transaction_of_messages_does_not_spread_a_refusal_to_other_shards(cluster):
    later = [("MULTI",), ("PUBLISH", "news", 1), ("EXEC",), ("SET", cluster.key(1), 1)]
    assert across_an_outage(cluster, ("GET", cluster.key(0)), later)[-1] == "OK"


def test_nothing_runs_behind_a_first_request_whose_login_no_node_could_judge(cluster):
    gateway = cluster.add_gateway(hold_time=2)
    for node in cluster.nodes:
        node.pause()
    with gateway.connect() as client:
        client.send(("RPUSH", "q", 0), ("RPUSH", "q", 1), ("ONCE", "{q}token", 9000, "RPUSH", "q", 2))
        assert client.read().code == "TRYAGAIN"
        for node in cluster.nodes:
            node.resume()
        assert [str(client.read()).split()[0] for _ in range(2)] == ["TRYAGAIN", "INDOUBT"]
        wait_until(lambda: client.call("LLEN", "q") == 0, "a read of the empty list", 30)
