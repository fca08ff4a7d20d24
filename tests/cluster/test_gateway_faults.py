"""Through a gateway, faults cost time but no error, and every write runs once."""

import contextlib
import threading

import pytest
from harness import wait_until


class Application:
    """Threads that each check every reply against what one run of each write would give."""

    def __init__(self, cluster, gateway):
        self.rounds, self.failures, self.stopping = {}, [], False
        kinds = [self.pipeline, self.transaction, self.watch, self.script, self.queue]
        self.threads = [
            threading.Thread(
                target=self.run, args=(gateway, kind, cluster.key(shard["shard"], kind.__name__))
            )
            for shard in cluster.status()["shards"]
            for kind in kinds
        ]
        self.threads += [
            threading.Thread(target=self.run, args=(gateway, self.pipeline, f"spread{n}")) for n in range(8)
        ]
        for thread in self.threads:
            thread.start()

    def run(self, gateway, kind, key):
        try:
            with gateway.connect(90) as client:
                self.rounds[key] = 0
                while not self.stopping:
                    kind(client, key, self.rounds[key])
                    self.rounds[key] += 1
        except (AssertionError, OSError) as error:
            self.failures.append((key, error))

    def pipeline(self, client, key, n):
        replies = client.pipeline([("INCR", key), ("INCR", key), ("GET", key), ("INCR", key), ("GET", key)])
        assert replies == [3 * n + 1, 3 * n + 2, str(3 * n + 2), 3 * n + 3, str(3 * n + 3)]

    def transaction(self, client, key, n):
        replies = client.pipeline([("MULTI",), ("INCR", key), ("INCR", key), ("EXEC",)])
        assert replies[-1] == [2 * n + 1, 2 * n + 2]

    def watch(self, client, key, n):
        reply = None
        while reply is None:
            assert client.pipeline([("WATCH", key), ("GET", key)]) == ["OK", str(n) if n else None]
            reply = client.pipeline([("MULTI",), ("INCR", key), ("EXEC",)])[-1]
        assert reply == [n + 1]

    def script(self, client, key, n):
        assert client.call("EVAL", "return redis.call('incr', KEYS[1])", 1, key) == n + 1

    def queue(self, client, key, n):
        replies = client.pipeline([("RPUSH", key, n, "next"), ("BLPOP", key, 0), ("BLPOP", key, 0)])
        assert replies == [2, [key, str(n)], [key, "next"]]

    def wait_progress(self):
        before = dict(self.rounds)
        moved = lambda: sum(n > before.get(key, 0) + 3 for key, n in self.rounds.copy().items())  # noqa: E731
        wait_until(lambda: self.failures or moved() == len(self.threads), "every client to go on")
        assert not self.failures

    def close(self):
        self.stopping = True
        for thread in self.threads:
            thread.join()
        assert not self.failures


@contextlib.contextmanager
def application(cluster):
    # Patient enough for a loaded machine. The tests are about errors and repeats, not time.
    gateway = cluster.add_gateway(hold_time=60, doubt_time=60)
    with contextlib.closing(Application(cluster, gateway)) as running:
        running.wait_progress()
        yield running
        running.wait_progress()
    assert gateway.metric("requests_resent_total") > 0


@pytest.mark.parametrize("fault", ["crash", "freeze", "stop"])
def test_each_rack_fails_in_turn(cluster, fault):
    with application(cluster) as app:
        for name in ("rack-1", "rack-2", "rack-3"):
            rack = cluster.rack(name)
            for node in rack:
                {"crash": node.kill, "freeze": node.pause, "stop": node.terminate}[fault]()
            app.wait_progress()
            for node in rack:
                node.resume() if fault == "freeze" else node.start()
            cluster.wait_healthy()


def test_slots_move(make_cluster):
    cluster = make_cluster(shards=2, spares=3)
    with application(cluster) as app, cluster.gateways[0].connect() as scanner:
        keys = {f"k{n}" for n in range(3000)}
        scanner.pipeline(("SET", key, 1) for key in keys)
        seen, cursor = set(), None
        for shards in (3, 2):
            cursor, batch = scanner.call("SCAN", cursor or 0, "MATCH", "k*", "COUNT", 1000)
            seen.update(batch)
            cluster.run("reshard", cluster.address, "--shards", shards, "--yes")
            app.wait_progress()
        while cursor != "0":
            cursor, batch = scanner.call("SCAN", cursor, "MATCH", "k*")
            seen.update(batch)
        assert seen == keys


def test_the_whole_cluster_restarts(cluster):
    with application(cluster):
        cluster.kill()
        cluster.start()


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_waiters_and_subscribers_are_carried_over_and_a_watch_is_lost(make_cluster, fault):
    cluster = make_cluster(shards=1)
    gateway, old = cluster.add_gateway(), cluster.primary()
    with contextlib.ExitStack() as stack:
        popper, reader, listener, sharded, watcher = (
            stack.enter_context(gateway.connect()) for _ in range(5)
        )
        popper.send(("BLPOP", "q", 0))
        reader.send(("XREAD", "BLOCK", 0, "STREAMS", "s", "$"))
        assert listener.call("SUBSCRIBE", "a") == ["subscribe", "a", 1]
        assert sharded.call("SSUBSCRIBE", "b") == ["ssubscribe", "b", 1]
        assert watcher.call("WATCH", "k") == "OK"
        wait_until(lambda: old.info()["blocked_clients"] == "2", "two blocked clients")

        gateway.pause()  # So that these writes come before it can send anything again.
        getattr(old, fault)()
        heir = cluster.wait_for_heir(0, old)
        assert cluster.call("RPUSH", "q", "job") == 1 and cluster.call("XADD", "s", "1-1", "f", "v") == "1-1"
        gateway.resume()
        assert popper.read() == ["q", "job"] and reader.read() == [["s", [["1-1", ["f", "v"]]]]]
        assert watcher.pipeline([("MULTI",), ("INCR", "k"), ("EXEC",)])[-1] is None
        wait_until(lambda: heir.call("PUBSUB", "NUMSUB", "a") == ["a", 1], "the subscription to move")
        for text in "12":
            assert heir.call("PUBLISH", "a", text) == 1 and listener.read() == ["message", "a", text]
        with pytest.raises(
            ConnectionError
        ):  # The old primary may have confirmed messages that it never sent.
            sharded.read()


def test_a_read_is_not_refused_along_with_another_clients_write(cluster):
    gateway, primary, key = cluster.add_gateway(hold_time=3), cluster.primary(), cluster.key()
    probe = cluster.key(name="probe")  # A write that is left in doubt hides its own key.
    with gateway.connect() as writer, gateway.connect() as reader:
        assert writer.call("SET", key, 1) == "OK" and reader.call("GET", key) == "1"
        cluster.kill([node for shard in range(3) for node in cluster.replicas(shard)])
        wait_until(lambda: "NOREPLICAS" in primary.call("SET", probe, 1), "the shard to refuse writes")
        gateway.pause()  # So that the read travels right behind the write.
        writer.send(("SET", key, 2))
        reader.send(("GET", key))
        gateway.resume()
        assert reader.read() == "1" and writer.read().code == "NOREPLICAS"


def test_a_channel_with_a_hash_tag_is_counted_and_heard_through_a_failover(cluster):
    publisher, listener = cluster.add_gateway(), cluster.add_gateway()
    channels = [cluster.key(shard) for shard in range(3)]
    with listener.connect() as subscriber:
        assert all(subscriber.call("SUBSCRIBE", channel) for channel in channels)
        for channel in channels:
            assert publisher.call("PUBSUB", "NUMSUB", channel) == [channel, 1]
            assert publisher.call("PUBLISH", channel, "a") == 1 and subscriber.read() == [
                "message",
                channel,
                "a",
            ]
        cluster.primary(0).pause()
        assert publisher.call("PUBLISH", channels[0], "b") == 1
        assert subscriber.read() == ["message", channels[0], "b"]


def test_a_dead_shard_fails_only_its_own_slots(make_cluster):
    cluster = make_cluster(replicas=0, spares=2)
    gateway, dead = cluster.add_gateway(doubt_time=1), cluster.primary(0)
    lost, kept = cluster.key(0), cluster.key(1)
    with gateway.connect() as client, gateway.connect() as other:
        assert client.pipeline([("INCR", lost), ("INCR", kept)]) == [1, 1]
        dead.pause()
        client.send(("INCR", lost))
        assert other.call("INCR", kept) == 2
        assert client.read().code == "INDOUBT"
        dead.kill()
        refusals = client.pipeline([("INCR", lost)] * 200)  # One after another they would take minutes.
        assert {reply.code for reply in refusals} == {"TRYAGAIN"} and client.call(
            "GET", lost
        ).code == "TRYAGAIN"
        assert client.call("DEL", lost, kept).code == "INDOUBT" and client.call("GET", kept) is None
        assert client.call("DEL", lost, kept).code == "TRYAGAIN"
        assert client.call("EVALSHA", client.call("SCRIPT", "LOAD", "return 7"), 1, kept) == 7
        # A WATCH that failed bears on no later transaction.
        assert client.call("WATCH", lost).code == "TRYAGAIN"
        assert client.pipeline([("MULTI",), ("INCR", kept), ("EXEC",)])[-1] == [1]
        dead.start()
        assert wait_until(lambda: client.call("GET", lost), "the shard to come back") in ("1", "2")


def test_a_gateway_follows_the_recovery_of_a_lost_roll(make_cluster):
    cluster = make_cluster(shards=1)
    gateway = cluster.add_gateway()
    with gateway.connect() as client:
        assert client.call("INCR", "k") == 1
        survivor, *others = reversed(cluster.copies())
        cluster.kill(others)
        wait_until(
            lambda: (
                "The roll is lost"
                in cluster.run("recover", survivor.address, "--yes", *cluster.gone(), check=False).stdout
            )
        )
        assert wait_until(lambda: client.call("GET", "k"), "the gateway to follow") == "1"
        wait_until(lambda: "recovered under a new id" in gateway.log(), "the news in the log")
        cluster.add_node("rack-4")
        assert wait_until(lambda: client.call("INCR", "k"), "a write") == 2


def test_a_pipeline_waits_once_for_a_node_that_holds_each_request(make_cluster):
    cluster = make_cluster(shards=1, replicas=1, spares=1)
    gateway = cluster.add_gateway(hold_time=1, doubt_time=1)
    with gateway.connect() as client:
        assert client.call("INCR", "k") == 1
        primary = cluster.primary()
        cluster.kill([node for node in cluster.nodes if node is not primary])
        replies = client.pipeline([("INCR", "k"), ("BLPOP", "{k}q", 1), ("GET", "k"), ("DBSIZE",)] * 50)
        assert {reply.code for reply in replies[::4]} <= {"TRYAGAIN", "INDOUBT", "NOREPLICAS"}
    assert gateway.metric("requests_resent_total") < 500  # A wait for each takes thousands.


def test_a_node_of_another_cluster_at_a_known_address_gets_no_request(make_cluster):
    cluster = make_cluster(shards=1, replicas=0)
    gateway = cluster.add_gateway(hold_time=0.5, doubt_time=0.5)
    assert gateway.call("SET", "k", 1) == "OK"
    cluster.nodes[0].restart(empty=True)
    cluster.create(1, 0)
    assert gateway.call("SET", "k", 2).code == "TRYAGAIN" and cluster.call("GET", "k") is None
    wait_until(lambda: "another cluster" in gateway.log(), "the cause in the log")


def test_requests_behind_an_oom_get_what_a_node_gives(make_cluster):
    cluster = make_cluster(shards=1, replicas=0, maxmemory="10mb")
    node, gateway = cluster.primary(), cluster.add_gateway()
    for tag in "ab":
        assert node.call("MSET", f"{{{tag}}}fare", "old", f"{{{tag}}}other", "old") == "OK"
    assert any(node.call("SET", number, "x" * 3_000_000) != "OK" for number in range(10))
    for tag, server in zip("ab", (node, gateway)):
        fare, other = f"{{{tag}}}fare", f"{{{tag}}}other"
        with server.connect() as client:
            replies = client.pipeline(
                [("SET", fare, "new"), ("GET", fare), ("GET", other), ("DEL", fare), ("DEL", other)]
            )
            assert [getattr(reply, "code", reply) for reply in replies] == ["OOM", "OOM", "old", "OOM", 1]
            assert client.call("MGET", fare, other) == ["old", None]


def test_requests_that_a_gateway_holds_back_do_not_pass_an_oom(make_cluster):
    cluster = make_cluster(shards=1, replicas=0)
    node, gateway = cluster.primary(), cluster.add_gateway()
    assert gateway.call("MSET", "fare", "old", "{fare}ballast", "x" * 6_000_000) == "OK"
    assert node.call("CONFIG", "SET", "maxmemory", "2mb") == "OK"
    wait_until(lambda: getattr(node.call("SET", "probe", 1), "code", None) == "OOM", "a full shard")
    write, delete, multi, run = ("SET", "fare", "new"), ("DEL", "fare"), ("MULTI",), ("EXEC",)
    for pipeline, code in [
        ([write, ("WAIT", 0, 0), delete], "OOM"),
        ([write, ("PUBLISH", "fares", "new"), delete], "OOM"),
        ([write, ("DBSIZE",), delete], "OOM"),
        ([write, ("BLPOP", "jobs", 0.01), delete], "OOM"),
        ([("WATCH", "fare"), write, multi, delete, run], "EXECABORT"),
        ([write, multi, delete, run], "EXECABORT"),
    ]:
        for server in node, gateway:
            with server.connect() as client:
                last = client.pipeline(pipeline)[-1]
                assert getattr(last, "code", last) == code, pipeline
                assert client.call("GET", "fare") == "old"
