"""What must not leave a node before its writes are confirmed, and what a node that is cut off tells clients."""

import select
import urllib.error
import urllib.request

import pytest
from harness import PATIENT, key_slot, wait_until

CHARGE = "redis.call('PUBLISH', 'charges', redis.call('INCR', KEYS[1]))"


def unanswered(client):
    return not select.select([client.socket], [], [], 0.2)[0]


def http_status(node, path):
    try:
        with urllib.request.urlopen(f"http://{node.address}{path}", timeout=30) as response:
            return response.status
    except urllib.error.HTTPError as error:
        return error.code


@pytest.mark.parametrize("silence", [[("CLIENT", "REPLY", "SKIP")], [("CLIENT", "REPLY", "OFF")]])
def test_wait_covers_writes_that_got_no_reply(make_cluster, silence):
    cluster = make_cluster(shards=1, hold_time="60s", **PATIENT)
    primary, replica = cluster.primary(), cluster.replicas()[0]
    with primary.connect() as client:
        replica.pause()
        client.send(*silence, ("SET", "k", 1), ("CLIENT", "REPLY", "ON"), ("WAIT", 2, 0))
        assert unanswered(client)
        replica.resume()
        assert [client.read(), client.read()] == ["OK", 2]


def test_wait_counts_no_replica_for_a_write_that_was_refused_in_silence(make_cluster):
    cluster = make_cluster(shards=2)
    with cluster.primary(0).connect() as client:

        def wait_after(*commands):
            client.send(("CLIENT", "REPLY", "OFF"), *commands, ("CLIENT", "REPLY", "ON"), ("WAIT", 2, 0))
            return [client.read(), client.read()][1]

        assert wait_after(("MULTI",), ("SET", cluster.key(1), 1), ("EXEC",)) == 0
        assert wait_after(("SET", cluster.key(0), 1)) == 2
        client.call("CONFIG", "SET", "maxmemory", 1)
        assert wait_after(("SET", cluster.key(0), 2)) == 0


def test_replies_that_are_off_stay_off_until_reset(make_cluster):
    with make_cluster(shards=1).primary().connect() as client:
        client.send(("CLIENT", "REPLY", "OFF"), ("SET", "k", 1), ("WAIT", 2, 0), ("RESET",), ("GET", "k"))
        assert [client.read(), client.read()] == ["RESET", "1"]


def test_messages_wait_for_the_writes_before_them(make_cluster):
    cluster = make_cluster(shards=2, hold_time="60s", **PATIENT)
    primary, replica, key, channel = cluster.primary(1), cluster.replicas(1)[0], cluster.key(1), "news"
    with primary.connect() as subscriber, primary.connect() as script, primary.connect() as pipeline:
        subscriber.call("SUBSCRIBE", channel)
        replica.pause()
        script.send(("EVAL", CHARGE.replace("charges", channel), 1, key))
        assert unanswered(subscriber)
        pipeline.send(("SET", key, 1), ("PUBLISH", channel, "set"))
        assert unanswered(subscriber)
        assert primary.call("PUBLISH", channel, "unrelated") == 1
        assert subscriber.read()[2] == "unrelated"
        replica.resume()
        assert [subscriber.read()[2], subscriber.read()[2]] == ["1", "set"]
        assert [script.read(), pipeline.read(), pipeline.read()] == [None, "OK", 1]


def test_a_primary_that_is_cut_off_answers_all_that_it_holds_and_sends_clients_away(make_cluster):
    cluster = make_cluster(shards=1, node_timeout="2s", evict_after="1s", hold_time="60s")

    def attempt():
        cluster.wait_healthy()
        primary, *replicas = cluster.copies()
        with primary.connect() as client, primary.connect() as silent, primary.connect() as subscriber:
            subscriber.call("SUBSCRIBE", "charges")
            for replica in replicas:
                replica.pause()
            silent.send(("CLIENT", "REPLY", "SKIP"), ("SET", "k", 1))
            charged = client.call("EVAL", CHARGE, 1, "balance")
            assert silent.call("WAIT", 2, 0) == 0

            *_, stand_in = client.call("GET", "k").split()
            assert stand_in in [replica.address for replica in replicas]
            assert client.call("GET", "k") == f"MOVED {key_slot('k')} {stand_in}"
            assert "{}:{}".format(*client.call("CLUSTER", "SLOTS")[0][2]) == stand_in
            assert "cluster_state:fail" in client.call("CLUSTER", "INFO")
            assert (http_status(primary, "/ready"), http_status(primary, "/live")) == (503, 200)

            for replica in replicas:
                replica.resume()
            if (written := cluster.call("SET", "k", 2)) != "OK":
                # The primary has asked to be replaced, and may serve for a moment before it is.
                assert written.code == "INDOUBT"
                cluster.wait_for_heir(0, primary)
                assert cluster.call("SET", "k", 2) == "OK"
            # The subscriber hears of the charge if that stands, and otherwise of nothing.
            balance = cluster.call("GET", "balance")
            assert balance is None or (charged.code == "INDOUBT" and subscriber.read()[2] == balance)
            assert primary.call("PUBLISH", "charges", "end") == 1 and subscriber.read()[2] == "end"
            cluster.call("DEL", "balance")
        wait_until(lambda: http_status(primary, "/ready") == 200)
        assert "cluster_state:ok" in primary.call("CLUSTER", "INFO")
        # If the primary doubted itself before it read the script, that was held unexecuted.
        return charged.code == "INDOUBT"

    wait_until(attempt, "a write to be caught in flight", 120)


def test_ack_after_belongs_to_the_shard_and_changes_while_it_serves(make_cluster, load):
    cluster = make_cluster(shards=1, ack_after="memory")
    assert cluster.shard()["ack_after"] == "memory"
    bench = load(cluster)
    cautious = cluster.replicas()[0]
    for rule in ["disk", "memory", "disk"]:
        assert cautious.call("CONFIG", "SET", "ack-after", rule) == "OK"
        wait_until(lambda rule=rule: cluster.shard()["ack_after"] == rule, f"the record to say {rule}")
    bench.finish()
    # The primary and the other replica still ask for memory, but their logs were synced all the same.
    assert cluster.call("SET", "k", "kept") == "OK"
    cluster.kill()
    for node in cluster.nodes:
        node.drop_shared_memory()
    cluster.start()
    assert cluster.call("GET", "k") == "kept"


def test_a_power_cut_just_after_setting_ack_after_disk_needs_no_operator(make_cluster):
    cluster = make_cluster(shards=1, ack_after="memory")
    assert cluster.call("SET", "k", "kept") == "OK"
    cluster.run("set", cluster.address, "ack-after", "disk")
    assert cluster.shard()["ack_after"] == "disk"
    cluster.kill()
    for node in cluster.nodes:
        node.drop_shared_memory()
    cluster.start()
    assert cluster.call("GET", "k") == "kept"


def test_a_replica_that_hears_from_nobody_is_not_ready(make_cluster):
    cluster = make_cluster(shards=1, node_timeout="300ms")
    *others, lonely = cluster.copies()
    for node in others:
        node.pause()
    wait_until(lambda: "cluster_state:fail" in lonely.call("CLUSTER", "INFO"))
    assert http_status(lonely, "/ready") == 503
    for node in others:
        node.resume()
    wait_until(lambda: http_status(lonely, "/ready") == 200)
