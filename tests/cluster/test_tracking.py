"""CLIENT TRACKING, at a node and through a gateway.

A stall can turn any invalidation into a null, so these tests accept that. The unit tests and the gateway's
simulator check that clients hear exactly what they need.
"""

import contextlib
import random
import socket
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import PATIENT, Error, wait_until
from harness.network import drop_packets, private_network

EVERYTHING = None
CHANNEL = "__redis__:invalidate"


class Cache:
    """A RESP3 connection that sets invalidations aside."""

    def __init__(self, connection):
        self.connection, self.heard = connection, []
        connection.call("HELLO", 3)

    def call(self, *command):
        self.connection.send(command)
        return self.read()

    def read(self):
        while isinstance(reply := self.connection.read(), list) and reply[:1] == ["invalidate"]:
            self.heard.append(reply[1] and sorted(reply[1]))
        return reply

    def fetch(self, key):
        """Reads the key, and forgets the invalidations that came before its value."""
        wait_until(lambda: not isinstance(self.call("GET", key), Error), f"a value of {key}", 60)
        self.heard.clear()

    def news(self):
        assert self.call("PING") == "PONG"
        heard, self.heard = self.heard, []
        return heard

    def awaits(self, key):
        """Waits until the key would have left the cache, and returns all keys that were named meanwhile."""
        named = set()

        def is_dropped():
            named.update(each for keys in self.news() for each in keys or [EVERYTHING])
            return named & {key, EVERYTHING}

        wait_until(is_dropped, f"an invalidation of {key}", 60)
        return named - {EVERYTHING}


@pytest.fixture
def connect():
    with contextlib.ExitStack() as stack:
        yield lambda server: stack.enter_context(server.connect())


@pytest.fixture
def track(connect):
    def start(server, *options):
        cache = Cache(connect(server))
        # A new cluster's gateway may not have heard of its protocol level yet.
        wait_until(lambda: cache.call("CLIENT", "TRACKING", "on", *options) == "OK", "tracking")
        return cache

    return start


@pytest.fixture
def node(make_cluster):
    return make_cluster(shards=1, replicas=0).primary()


@pytest.fixture(params=["node", "gateway"])
def entry(request):
    return lambda cluster: cluster.add_gateway() if request.param == "gateway" else cluster.primary()


@pytest.fixture
def server(make_cluster, entry):
    return entry(make_cluster(shards=1, replicas=0))


def test_writes_expiry_eviction_and_a_flush_are_told(make_cluster, entry, track):
    cluster = make_cluster(shards=1, replicas=0, maxmemory="4mb", evictable_keys="pos:*")
    server = entry(cluster)
    cache, listener, bystander = track(server), track(server, "BCAST", "PREFIX", "b"), track(server)
    assert " flags=tB " in listener.call("CLIENT", "INFO")
    cache.fetch("k")
    server.call("SET", "k", 1)
    cache.awaits("k")

    for command in [("MULTI",), ("SET", "brief", 1, "PX", 20), ("GET", "brief"), ("EXEC",)]:
        cache.call(*command)
    cache.awaits("brief")
    assert listener.awaits("brief") <= {"brief"}

    server.call("SET", "pos:1", "x" * (1 << 20), "EX", 600)
    assert cache.call("EXISTS", "pos:1") == 1
    wait_until(lambda: server.call("RPUSH", "log", "x" * 500_000) and not server.call("EXISTS", "pos:1"))
    cache.awaits("pos:1")

    server.call("FLUSHALL")
    assert bystander.awaits(EVERYTHING) == set()


@pytest.mark.parametrize("mode", [[], ["BCAST"]], ids=["reads", "bcast"])
def test_no_loop_spares_only_the_writer(server, track, mode):
    writer, other = track(server, "NOLOOP", *mode), track(server, "NOLOOP", *mode)
    for cache in (writer, other):
        cache.call("MGET", "{t}own", "{t}shared")
    assert writer.call("MSET", "{t}own", 1, "{t}shared", 1) == "OK"
    other.awaits("{t}own")
    assert other.call("INCR", "{t}shared") == 2
    assert "{t}own" not in writer.awaits("{t}shared")


def test_an_invalidation_follows_the_reply_of_its_write_and_needs_none(node, track):
    cache = track(node)
    client = cache.connection
    cache.call("LLEN", "{t}to")
    client.send(("BLMOVE", "{t}from", "{t}to", "LEFT", "LEFT", 0))
    wait_until(lambda: node.info()["blocked_clients"] == "1", "the client to wait")
    node.call("RPUSH", "{t}from", "job")
    assert [client.read(), client.read()[0]] == ["job", "invalidate"]
    cache.call("LLEN", "{t}to")
    client.send(("CLIENT", "REPLY", "off"), ("DEL", "{t}to"))
    assert client.read()[0] == "invalidate"


def test_redirection(node, connect):
    listener, old, new = connect(node), connect(node), Cache(connect(node))
    target = listener.call("CLIENT", "ID")
    listener.call("SUBSCRIBE", CHANNEL)
    node.call("INCR", "k")
    for client in (old, new):
        assert client.call("CLIENT", "TRACKING", "on", "REDIRECT", target) == "OK"
        assert client.call("CLIENT", "GETREDIR") == target
        client.call("GET", "k")
        node.call("INCR", "k")
        wait_until(lambda: listener.read() == ["message", CHANNEL, ["k"]])
    node.call("FLUSHALL")
    assert listener.read() == ["message", CHANNEL, EVERYTHING]
    assert new.call("GET", "k") is None and new.news() == []
    node.call("CLIENT", "KILL", "ID", target)
    node.call("INCR", "k")
    assert new.connection.read() == ["tracking-redir-broken", target]
    assert new.call("CLIENT", "TRACKINGINFO")["flags"] == ["on", "broken_redirect"]


def test_users_stay_apart(make_cluster, entry, connect, track):
    cluster = make_cluster(shards=1, replicas=0)
    for user, rights in [("shop", []), ("plain", ["-client|tracking"])]:
        assert cluster.call("ACL", "SETUSER", user, "on", ">secret", "~shop:*", "+@all", *rights) == "OK"
    server = entry(cluster)
    banker = track(server)
    for mode in ([], ["BCAST"]):
        cache = Cache(connect(server))
        assert cache.call("AUTH", "plain", "secret") == "OK"
        assert cache.call("CLIENT", "TRACKING", "on", *mode).code == "NOPERM"
        assert cache.call("AUTH", "shop", "secret") == cache.call("CLIENT", "TRACKING", "on", *mode) == "OK"
        banker.call("GET", "bank:1")
        assert cache.call("GET", "bank:1").code == "NOPERM"
        cache.fetch("shop:1")
        server.call("INCR", "bank:1")
        banker.awaits("bank:1")
        server.call("INCR", "shop:1")
        assert "bank:1" not in cache.awaits("shop:1")
    other = banker.call("CLIENT", "ID")
    assert isinstance(cache.call("CLIENT", "TRACKING", "on", "BCAST", "REDIRECT", other), Error)


@pytest.mark.parametrize(
    "entry, change", [("node", "rights"), ("node", "login"), ("gateway", "rights")], indirect=["entry"]
)
def test_a_broadcast_covers_a_key_that_its_client_may_no_longer_read(make_cluster, entry, connect, change):
    cluster = make_cluster(shards=1, replicas=0)
    for user in "shop", "mail":
        assert cluster.call("ACL", "SETUSER", user, "on", ">secret", f"~{user}:*", "+@all") == "OK"
    cache = Cache(connect(entry(cluster)))
    assert cache.call("AUTH", "shop", "secret") == "OK"
    wait_until(lambda: cache.call("CLIENT", "TRACKING", "on", "BCAST") == "OK", "tracking")

    def hears_of(key):
        return cluster.call("INCR", key) and key in cache.awaits(key)

    wait_until(lambda: hears_of("shop:0"), "the broadcast to settle")
    cache.fetch("shop:1")
    if change == "rights":
        assert cluster.call("ACL", "SETUSER", "shop", "resetkeys", "~mail:*") == "OK"
    else:
        assert cache.call("AUTH", "mail", "secret") == "OK"
    cluster.call("INCR", "shop:1")
    assert "shop:1" not in cache.awaits(EVERYTHING)
    wait_until(lambda: hears_of("mail:1"), "news of the keys that it may read now")


FOLLOW = "return redis.call('get', '{t}k')"
RENEW = "redis.call('get', KEYS[1]) redis.call('incr', KEYS[1]) return redis.call('get', KEYS[1])"
UNSEEN_READS = {
    "undeclared": [("EVAL_RO", FOLLOW, 1, "{t}pointer")],
    "no key": [("EVAL", FOLLOW, 0)],
    "queued script": [("MULTI",), ("EVAL", FOLLOW, 1, "{t}pointer"), ("EXEC",)],
    "script's write": [("EVAL", RENEW, 1, "{t}k")],
    "queued write": [("MULTI",), ("GET", "{t}k"), ("INCR", "{t}k"), ("GET", "{t}k"), ("EXEC",)],
}


def test_every_read_of_a_script_or_transaction_is_tracked(server, track):
    for name, commands in UNSEEN_READS.items():
        cache = track(server)
        assert not any(isinstance(cache.call(*command), Error) for command in commands), name
        # The request's own invalidations come before this one.
        cache.fetch("{t}mark")
        server.call("INCR", "{t}mark")
        cache.awaits("{t}mark")
        server.call("INCR", "{t}k")
        cache.awaits("{t}k")


def test_a_caching_choice_lasts_until_a_read(server, track):
    yes, read = ("CLIENT", "CACHING", "YES"), ("STRLEN", "k")
    server.call("SET", "k", "a")
    for commands, reply in [
        ([("MULTI",), yes, read, ("EXEC",)], ["OK", 1]),
        ([yes, ("CLIENT", "TRACKINGINFO"), read], 1),
    ]:
        cache = track(server, "OPTIN")
        assert [cache.call(*command) for command in commands][-1] == reply
        server.call("SET", "k", "b")
        cache.awaits("k")
    cache = track(server, "OPTOUT")
    for command in [("MULTI",), ("CLIENT", "CACHING", "NO"), read]:
        cache.call(*command)
    assert cache.call("EXEC") == ["OK", 1]


def test_an_invalidation_waits_for_its_write(make_cluster, track, connect):
    cluster = make_cluster(shards=1, **PATIENT)
    cluster.call("SET", "warm-up", 1)
    primary, replica, _ = cluster.copies()
    cache, writer = track(primary), connect(primary)
    cache.fetch("k")
    replica.pause()
    writer.send(("SET", "k", 1))
    wait_until(lambda: primary.info("stats")["tracking_total_keys"] == "0", "the write to run")
    assert ["k"] not in cache.news()
    replica.resume()
    assert writer.read() == "OK"
    cache.awaits("k")


def test_a_hand_over_a_move_and_a_restore_drop_everything(make_cluster, entry, track, folder):
    cluster = make_cluster(shards=1, spares=3, **PATIENT)
    cluster.call("SET", "k", 1)
    cluster.run("backup", cluster.address, folder / "backup")
    for event in [
        lambda: cluster.run("restore", cluster.address, folder / "backup", "--replace", "--yes"),
        lambda: cluster.run("reshard", cluster.address, "--shards", 2, "--yes"),
        lambda: cluster.replicas()[0].call("CLUSTER", "FAILOVER"),
    ]:
        cluster.wait_healthy()
        cache = track(entry(cluster))
        cache.call("GET", cluster.key())
        event()
        cache.awaits(EVERYTHING)


def test_a_primary_that_is_cut_off_drops_everything(make_cluster, track):
    primary, *replicas = make_cluster(shards=1).copies()
    cache = track(primary)
    for replica in replicas:
        replica.pause()
    cache.awaits(EVERYTHING)


def test_nothing_that_a_replica_answers_stays_cached(make_cluster, track, connect):
    cluster = make_cluster(shards=1, **PATIENT)
    cluster.call("SET", "k", 1)
    replica = cluster.replicas()[0]
    cache, listener, plain = track(replica), track(replica, "BCAST"), connect(replica)
    for reader, told in [(cache, cache), (plain, listener)]:
        reader.call("READONLY")
        wait_until(lambda reader=reader: reader.call("GET", "k") == "1", "the replica to answer")
        told.heard.clear()
        told.awaits(EVERYTHING)


def test_a_gateway_speaks_for_a_frozen_primary(make_cluster, track):
    cluster = make_cluster(shards=1)
    gateway, old = cluster.add_gateway(), cluster.primary()
    cache = track(gateway)
    cache.call("GET", "k")
    old.pause()
    cluster.wait_for_heir(0, old)
    cache.awaits(EVERYTHING)
    cache.fetch("other")
    cluster.call("INCR", "other")
    cache.awaits("other")


def test_a_gateway_that_is_cut_off_drops_everything(make_cluster, track):
    with private_network():
        cluster = make_cluster(shards=1, replicas=0)
        cache = track(cluster.add_gateway())
        cache.fetch("k")
        drop_packets(f"tcp dport {cluster.primary().port}")
        cache.awaits(EVERYTHING)


def test_caching_clients_move_to_a_gateway_that_takes_over(make_cluster, track):
    cluster = make_cluster(shards=1, replicas=0)
    old = cluster.add_gateway()
    caches = [track(old), track(old, "BCAST", "PREFIX", "k")]
    old.start_successor(cluster)
    assert old.wait_down() == 0
    for cache in caches:
        cache.awaits(EVERYTHING)
        cache.fetch("k")
        cluster.call("INCR", "k")
        cache.awaits("k")


def test_a_standby_tells_of_its_sources_writes(make_cluster, track):
    source, standby = make_cluster(shards=1, replicas=0), make_cluster(shards=1, replicas=0)
    standby.run("standby", standby.address, "--of", source.address)
    for server in (standby.primary(), standby.add_gateway()):
        cache = track(server)
        assert cache.call("STALEREADS") == "OK"
        cache.fetch("k")
        source.call("INCR", "k")
        cache.awaits("k")


def test_an_invalidation_waits_behind_a_large_reply(server, track):
    cache, size = track(server), 48 << 20
    server.call("SETRANGE", "large", size - 1, "x")
    cache.connection.send(("GET", "large"))
    cache.connection.socket.recv(1, socket.MSG_PEEK)
    server.call("DEL", "large")
    assert len(cache.read()) == size
    cache.awaits("large")


def test_a_blocking_read_is_invalidated_after_its_reply(server, track):
    cache = track(server)
    server.call("XADD", "s", "1-1", "f", "v")
    assert cache.call("XREAD", "BLOCK", 0, "STREAMS", "s", 0)
    cache.heard.clear()
    server.call("XADD", "s", "2-1", "f", "v")
    cache.awaits("s")


def test_caches_behind_gateways_end_up_right_after_faults(make_cluster, track, connect):
    """A missed invalidation leaves its key stale for good, since a reader asks only for what it lacks."""
    cluster = make_cluster(shards=2, tracking_table_max_keys=100)
    gateways, keys = [cluster.add_gateway(), cluster.add_gateway()], [f"key:{n}" for n in range(300)]
    caches, done = [(track(gateway), {}) for gateway in gateways * 2], threading.Event()
    cluster.call("SET", keys[0], 0)

    def forget(values, news):
        for dropped in news:
            for key in dropped or list(values):
                values.pop(key, None)
        news.clear()

    def read(cache, values):
        while not done.is_set():
            if lacking := [key for key in random.sample(keys, 4) if key not in values]:
                reply = cache.call("MGET", *lacking)
                forget(values, cache.heard)
                if not isinstance(reply, Error):
                    values.update(zip(lacking, reply, strict=True))
            else:
                forget(values, cache.news())

    def write(writer):
        while not done.is_set():
            writer.pipeline(("INCR", keys[int(len(keys) * random.random() ** 3)]) for _ in range(4))

    def is_right(cache, values):
        forget(values, cache.news())
        truth = gateways[0].call("MGET", *keys)
        return not isinstance(truth, Error) and values.items() <= dict(zip(keys, truth, strict=True)).items()

    def fail_over(shard, stop, bring_back):
        old = cluster.primary(shard)
        getattr(old, stop)()
        cluster.wait_for_heir(shard, old)
        getattr(old, bring_back)()

    for fault in [
        lambda: fail_over(0, "pause", "resume"),
        lambda: fail_over(1, "kill", "start"),
        lambda: cluster.run("reshard", cluster.address, "--shards", 1, "--yes"),
    ]:
        done.clear()
        with ThreadPoolExecutor(6) as pool:
            tasks = [pool.submit(read, *each) for each in caches]
            tasks += [pool.submit(write, connect(gateway)) for gateway in gateways]
            try:
                fault()
                cluster.wait_healthy()
                goal = int(cluster.call("GET", keys[0])) + 50
                wait_until(lambda goal=goal: int(cluster.call("GET", keys[0])) > goal, "more writes")
            finally:
                done.set()
        for task in tasks:
            task.result()
        wait_until(lambda: all(is_right(*each) for each in caches), "every cache to be right")


def test_a_choice_outlasts_a_repeat_of_tracking_on(server, track):
    cache = track(server, "OPTIN")
    assert cache.call("CLIENT", "CACHING", "YES") == cache.call("CLIENT", "TRACKING", "ON", "OPTIN") == "OK"
    assert "caching-yes" in str(cache.call("CLIENT", "TRACKINGINFO"))
    assert cache.call("GET", "k") is None and server.call("INCR", "k") == 1
    cache.awaits("k")


@pytest.mark.parametrize(("mode", "choice"), [("OPTIN", "NO"), ("OPTOUT", "YES"), ("OPTIN", "MAYBE")])
def test_a_wrong_choice_does_not_abort_its_transaction(server, track, mode, choice):
    cache = track(server, mode)
    for command in ("MULTI",), ("CLIENT", "CACHING", choice), ("INCR", "k"):
        cache.call(*command)
    error, count = cache.call("EXEC")
    assert isinstance(error, Error) and count == 1


def test_a_reply_that_waits_for_one_shard_leaves_no_old_value_of_another_in_a_cache(make_cluster, track):
    cluster = make_cluster(shards=2, replicas=0, spares=1, **PATIENT)
    cache, key = track(cluster.add_gateway()), cluster.key(0)
    assert cache.call("SET", cluster.key(1), 0) == "OK"
    cache.fetch(key)
    cluster.primary(1).pause()
    cache.connection.send(("SET", cluster.key(1), 1), ("SET", key, 1))
    assert cache.connection.read() == ["invalidate", EVERYTHING]
    cluster.primary(1).resume()
    assert cache.read() == cache.read() == "OK"
    cache.awaits(key)
