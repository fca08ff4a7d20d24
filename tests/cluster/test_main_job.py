"""Tollgate's traffic through crashes and pauses. bench/failover measures how long each outage is."""

import subprocess
import time

import pytest
from harness import Error, wait_until
from redis.cluster import RedisCluster

PROMISED_MS = 10_000


def test_redis_cli_follows_redirects(cluster):
    def cli(*words):
        command = ["redis-cli", "-c", "-p", str(cluster.nodes[0].port), *words]
        return subprocess.run(command, capture_output=True, text=True, check=True).stdout.strip()

    for shard in range(3):
        assert cli("SET", cluster.key(shard), f"value {shard}") == "OK"
    assert [cli("GET", cluster.key(shard)) for shard in range(3)] == ["value 0", "value 1", "value 2"]


def test_redis_py_runs_a_trip(cluster):
    client = RedisCluster(host="127.0.0.1", port=cluster.nodes[0].port, decode_responses=True)
    client.geoadd("cell:1", (13.361, 38.115, "near", 13.5, 38.2, "far"))
    assert client.geosearch("cell:1", longitude=13.36, latitude=38.11, radius=5, unit="km") == ["near"]
    assert client.set("hold:7", "rider", nx=True, px=60_000)
    assert not client.set("hold:7", "other", nx=True, px=60_000)
    for trip in range(50):
        client.hset(f"trip:{trip}", mapping={"state": "riding", "driver": "near"})
        assert client.hincrby(f"trip:{trip}", "fare", trip) == trip
    assert client.hgetall("trip:9") == {"state": "riding", "driver": "near", "fare": "9"}


@pytest.mark.parametrize("fault", ["kill", "pause"])
@pytest.mark.parametrize("scope", ["primary", "rack"])
def test_every_shard_takes_writes_again_and_loses_nothing(cluster, load, fault, scope):
    traffic = load(cluster)
    old = cluster.primary(0)
    victims = [old] if scope == "primary" else cluster.rack(old.rack)
    for node in victims:
        getattr(node, fault)()

    cluster.wait_for_heir(0, old)
    traffic.wait_served()
    for node in victims:
        (node.start if fault == "kill" else node.resume)()
    cluster.wait_healthy()

    report = traffic.finish()
    assert report["longest_write_outage_ms"] <= report["longest_write_outage_with_overtaken_ms"] < PROMISED_MS
    assert report["all"]["max_ms"] < PROMISED_MS
    cluster.wait_identical()


def test_a_primary_paused_for_20_seconds_answers_nothing_from_its_own_data(cluster):
    key, old = cluster.key(0), cluster.primary(0)
    assert cluster.call("SET", key, "before") == "OK"
    stale_clients = [old.connect(timeout=60) for _ in range(20)]
    assert all(client.call("GET", key) == "before" for client in stale_clients)

    old.pause()
    wakes_at = time.monotonic() + 20
    cluster.wait_for_heir(0, old)
    assert cluster.call("SET", key, "after") == "OK"
    requests = [("GET", key), ("SET", key, "stale"), ("EXISTS", key), ("APPEND", key, "!")]
    for number, client in enumerate(stale_clients):
        client.send(*requests[number % 4 :], *requests[: number % 4])
    time.sleep(max(0, wakes_at - time.monotonic()))
    old.resume()

    replies = [client.read() for client in stale_clients for _ in requests]
    assert all(isinstance(reply, Error) and reply.code in ("MOVED", "TRYAGAIN") for reply in replies), replies
    cluster.wait_healthy()
    assert cluster.call("GET", key) == "after"
    cluster.wait_identical()


def test_a_destroyed_shard_fails_only_its_own_slots(cluster, load):
    keys = [cluster.key(shard) for shard in range(3)]
    for key in keys:
        assert cluster.call("SET", key, "kept") == "OK"
    traffic = load(cluster, timeout=10)
    dead_slots = "{}-{}".format(*cluster.shard(0)["slots"][0])
    cluster.kill(cluster.copies(0))

    for node in cluster.awake():
        wait_until(lambda node=node: node.admin("STATUS")["shards"][0]["state"] == "down")
        assert isinstance(node.call("GET", keys[0]), Error)
    client = RedisCluster(host="127.0.0.1", port=cluster.awake()[0].port, decode_responses=True)
    assert [client.get(key) for key in keys[1:]] == ["kept", "kept"]

    report = traffic.finish(check=False)
    assert [shard["slots"] for shard in report["shards"] if shard["errors"]] == [dead_slots]
    assert report["checks"]["examples"] == []


@pytest.mark.parametrize(("shards", "replicas"), [(1, 0), (1, 2), (2, 1), (3, 0)])
def test_small_clusters_serve(make_cluster, load, shards, replicas):
    cluster = make_cluster(shards=shards, replicas=replicas)
    report = load(cluster, duration=1, timeout=20).finish(stop=False)
    assert report["errors"] == 0 and len(report["shards"]) == shards
