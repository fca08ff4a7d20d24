"""A cache shares a full shard with data that must stay, and subscribers hear only of changes that last."""

import itertools

import pytest
import redis
from harness import PATIENT, wait_until
from test_message_order import feed_ports


def test_a_cache_makes_room_for_fare_holds_and_its_evictions_outlast_a_failover(make_cluster):
    cluster = make_cluster(shards=1, maxmemory="4mb", evictable_keys="pos:*")
    primary = cluster.primary()
    client = redis.RedisCluster(primary.host, primary.port)
    batch = client.pipeline()
    for number in range(20_000):
        batch.set(f"pos:{number}", "x" * 1000, ex=600)
        if number % 10 == 0:
            batch.execute_command(
                "ONCE", f"pos:token:{{{number}}}", 600_000, "SET", f"hold:{{{number}}}", 1, "EX", 300
            )
    batch.execute()
    with primary.connect() as connection:
        for _ in range(100):
            replies = connection.pipeline([["MULTI"], ["APPEND", "log", "x" * 5000], ["EXEC"]])
            assert isinstance(replies[2], list), replies

    info = primary.info()
    assert int(info["evicted_keys"]) > 15_000
    assert 3.5 * 2**20 < int(info["used_memory"]) < 4.5 * 2**20
    assert cluster.status()["problems"] == []
    cluster.wait_identical()
    keys = set(primary.call("KEYS", "*"))
    assert sum(key.startswith(("hold:", "pos:token:")) for key in keys) == 4000
    primary.kill()
    heir = cluster.wait_for_heir(0, primary)
    assert set(cluster.call("EVAL", "return redis.call('KEYS', '*')", 1, "log")) == keys

    assert heir.call("CONFIG", "SET", "evictable-keys", "", "maxmemory", "1mb") == "OK"
    assert cluster.call("SET", "hold:new", 1).code == "OOM"
    assert cluster.call("ONCE", "{log}token", 9000, "DEL", "log") == 1


def test_a_stock_client_hears_of_expiry_and_eviction(make_cluster):
    node = make_cluster(shards=1, notify_keyspace_events="Exe", evictable_keys="pos:*").primary()
    client = redis.Redis(node.host, node.port, decode_responses=True)
    listener = client.pubsub()
    listener.psubscribe("__keyevent@0__:*")
    assert listener.get_message(timeout=30)["type"] == "psubscribe"

    def next_event():
        message = listener.get_message(timeout=30)
        return message["channel"].split(":")[1], message["data"]

    client.set("hold:7", 250, px=20)
    assert next_event() == ("expired", "hold:7")
    client.hset("hash", mapping={"a": 1, "b": 2, "c": 3})
    client.execute_command("HPEXPIRE", "hash", 20, "FIELDS", 2, "a", "b")
    assert next_event() == ("hexpired", "hash")
    client.set("pos:7", "x" * 2_000_000, ex=600)
    client.config_set("maxmemory", "1mb")
    client.set("hold:8", 250)
    assert next_event() == ("evicted", "pos:7")

    with pytest.raises(redis.ResponseError, match="only the letters"):
        client.config_set("notify-keyspace-events", "KEm")
    client.config_set("notify-keyspace-events", "EKA")
    assert client.config_get("notify-keyspace-events") == {"notify-keyspace-events": "AKE"}


def test_a_notification_waits_until_its_change_could_be_acknowledged(make_cluster):
    cluster = make_cluster(shards=1, notify_keyspace_events="KA", **PATIENT)
    primary, *replicas = cluster.copies()
    with primary.connect() as listener, primary.connect() as writer:
        listener.call("SUBSCRIBE", "__keyspace@0__:hold")
        assert writer.call("SET", "warm-up", 1) == "OK"
        for replica in replicas:
            replica.pause()
        writer.send(["SET", "hold", 1])

        def ran_or_waits():
            info = primary.info()
            return "calls=2," in info["cmdstat_set"] or int(info["requests_held"]) > 0

        wait_until(ran_or_waits, "the write")
        assert listener.call("PING") == ["pong", ""]
        for replica in replicas:
            replica.resume()
        assert writer.read() == "OK"
        assert listener.read() == ["message", "__keyspace@0__:hold", "set"]


def test_one_subscription_at_a_gateway_hears_each_event_of_every_shard_once(make_cluster):
    cluster = make_cluster(shards=2, notify_keyspace_events="KEx")
    gateway = cluster.add_gateway()
    keys = [cluster.key(shard) for shard in (0, 1)]
    with gateway.connect() as client, gateway.connect() as everything, gateway.connect() as one:
        everything.call("PSUBSCRIBE", "__keyevent@*")
        one.call("SUBSCRIBE", f"__keyspace@0__:{keys[1]}")

        def expire_one_in_each_shard():
            for key in keys:
                assert client.call("SET", key, 1, "PX", 1) == "OK"
                assert everything.read()[2:] == ["__keyevent@0__:expired", key]
            assert one.read()[2] == "expired"

        expire_one_in_each_shard()
        wait_until(lambda: all(map(feed_ports, cluster.nodes)), "the replicas")
        old = cluster.primary(1)
        old.terminate()
        expire_one_in_each_shard()
        assert everything.call("PING") == one.call("PING") == ["pong", ""]
        old.start()
        cluster.wait_healthy()
        cluster.primary(1).kill()
        for subscriber in everything, one:
            with pytest.raises(ConnectionError):
                subscriber.read()

        assert client.call("PFADD", "riders", "a", "b") == 1
        assert client.call("PFCOUNT", "riders") == 2
    wait_until(lambda: not any(map(feed_ports, cluster.awake())), "the end")


# Each call writes a tenth of a batch, since a whole batch comes near `script-time` under ThreadSanitizer.
FILLS = {
    "strings": "for i = ARGV[2], 5000, 10 do redis.call('SET', KEYS[1] .. i, ARGV[1], 'EX', 600) end",
    "beside-holds": """for i = ARGV[2], 2500, 10 do
          redis.call('SET', KEYS[1] .. i, 1, 'EX', 600)
          redis.call('SET', 'hold:' .. KEYS[1] .. i, 1, 'EX', 600)
        end""",
    "hashes": """local fields = {}
        for i = 1, 400 do fields[i] = i .. string.sub(ARGV[1], 85) end
        for i = ARGV[2], 100, 10 do
          redis.call('HSET', KEYS[1] .. i, unpack(fields))
          redis.call('EXPIRE', KEYS[1] .. i, 600)
        end""",
}


@pytest.mark.parametrize("kind", FILLS)
def test_eviction_keeps_pace_with_large_values(make_cluster, kind):
    node = make_cluster(shards=1, replicas=0, maxmemory="48mb", evictable_keys="cache:*").primary()
    with node.connect() as client:
        for batch in itertools.count():
            for part in range(1, 11):
                assert client.call("EVAL", FILLS[kind], 1, f"cache:{{{batch}}}", "x" * 100, part) is None
            if int(node.info()["evicted_keys"]):
                break
        before = client.call("DBSIZE")
        size = 2_500_000 if kind == "beside-holds" else 4_000_000  # Half of that shard must stay.
        for number in range(8):
            assert client.call("SET", f"cache:large:{number}", "x" * size, "EX", 3600) == "OK"
            assert client.call("SET", f"fare:{number}", 1) == "OK"
        assert client.call("DBSIZE") < before * 0.7
