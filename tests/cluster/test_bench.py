"""quorate bench: it must send the mix that it claims, and notice wrong answers."""

import contextlib
import json
import time

import pytest
from harness import Bench, BenchRun, quorate

# Per 100 operations. Three are transactions of an HSET and an HINCRBY, and five SETs are fare holds.
MIX = {
    "set": 35,
    "geoadd": 15,
    "geosearch": 5,
    "get": 15,
    "hgetall": 10,
    "hset": 10,
    "hincrby": 8,
    "exec": 3,
    "incr": 5,
}


@pytest.fixture
def shard(make_cluster):
    return make_cluster(shards=1)


def test_sends_tollgates_mix_at_the_given_rate(shard, load):
    traffic = load(shard, rate=4000, duration=3, keys=100, timeout=30, no_read_back=True)
    report = traffic.finish(stop=False)
    assert report["operations"] == pytest.approx(12_000, rel=0.1)
    assert report["operations"] == sum(report["series"]["operations"])
    stats = shard.primary().info("commandstats")
    calls = {name: int(stats[f"cmdstat_{name}"].split(",")[0].removeprefix("calls=")) for name in MIX}
    assert {name: 100 * count / report["operations"] for name, count in calls.items()} == pytest.approx(
        MIX, abs=3
    )


def test_every_workload_runs_and_cleans_up(shard):
    everything = "set,get,geoadd,geosearch,hset,hincrby,multi,hgetall,incr,zadd,xadd,evalsha,watch"
    options = "--keys 500 --duration 1 --pipeline 4 --connections 8 --wait 2 --timeout 30 --clean --json"
    report = json.loads(quorate("bench", shard.address, "--workload", everything, *options.split()).stdout)
    assert report["operations"] > 0 and report["errors"] == 0 and report["checks"]["keys_read_back"] > 0
    assert shard.primary().call("DBSIZE") == 0


def test_notices_data_that_vanishes(shard, load):
    traffic = load(shard)
    assert shard.primary().call("FLUSHALL") == "OK"
    traffic.wait_served()
    checks = traffic.finish(check=False)["checks"]
    assert checks["lost_writes"] > 0 and checks["examples"]


def test_notices_a_value_that_goes_back(shard, load):
    traffic = load(shard, workload="get=20,set=1", keys=1, rate=200, connections=1)
    (key,) = shard.primary().call("KEYS", "pos:*")
    old = shard.call("GET", key)
    traffic.wait_served()
    for _ in range(3):
        assert shard.call("SET", key, old) == "OK"
        traffic.wait_served()
    assert traffic.finish(check=False)["checks"]["stale_reads"] > 0


def test_an_outage_is_charged_to_its_shard_and_to_latency(make_cluster, load):
    cluster = make_cluster(shards=1, replicas=0)
    traffic = load(cluster, timeout=60, duration=900)  # A load with a duration always keeps its rate.
    traffic.wait_served()
    cluster.nodes[0].pause()
    time.sleep(2)
    cluster.nodes[0].resume()
    traffic.wait_served()
    report = traffic.finish()
    assert report["shards"][0]["longest_write_outage_ms"] > 1800
    assert report["writes"]["p99_ms"] > 1000 and report["errors"] == 0


def test_a_prober_writes_to_every_shard_in_turn_and_times_the_gaps(make_cluster, folder):
    cluster = make_cluster(shards=3, replicas=0)
    arguments = [cluster.address, "--probe-every=20", "--duration=3", "--threads=2", "--timeout=60"]
    with contextlib.closing(BenchRun(arguments, folder / "prober")) as prober:
        prober.wait_running()
        for node in cluster.nodes:
            node.pause()
        time.sleep(0.5)
        for node in cluster.nodes:
            node.resume()
        report = prober.finish(stop=False)
    for shard in report["shards"]:
        assert shard["operations"] == pytest.approx(150, rel=0.2)
        assert shard["longest_write_outage_ms"] > 400
    assert report["checks"]["keys_read_back"] == 3


def test_an_outage_behind_a_gateway_is_charged_to_its_real_shard(make_cluster, folder):
    cluster = make_cluster(shards=2, replicas=0, node_timeout="60s")
    gateway, stalled = cluster.add_gateway(hold_time=60), cluster.primary(1)
    with contextlib.closing(Bench([gateway.address], folder, cluster.env, timeout=60)) as traffic:
        traffic.wait_running()
        traffic.wait_served()
        stalled.pause()
        time.sleep(2)
        stalled.resume()
        traffic.wait_served()
        well, ill = traffic.finish()["shards"]
    assert ill["first_primary"] == stalled.address
    assert well["longest_write_outage_ms"] < 1800 < ill["longest_write_outage_ms"]


@pytest.mark.parametrize(
    ("arguments", "complaint"),
    [
        ("nowhere", "HOST:PORT"),
        ("{} --workload gte", "Choose from"),
        ("{} --rate -1", "--rate"),
        ("{} --probe-every 20 --rate 5", "takes the place of"),
        ("{}", "refused"),
    ],
)
def test_bad_arguments_get_a_clear_error(ports, arguments, complaint):
    failed = quorate("bench", *arguments.format(f"127.0.0.1:{ports.take()}").split(), check=False)
    assert failed.returncode != 0 and complaint in failed.stderr
