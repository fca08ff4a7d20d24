"""Libraries that are built on Redis, each through a failover, and Redis's own tools."""

import subprocess
from pathlib import Path

import pytest
from application import PROGRAMS

# All but FCALL, which valkey-benchmark sends to every shard with the same key.
BENCHMARKS = (
    "ping,set,get,incr,lpush,rpush,lpop,rpop,sadd,hset,spop,zadd,zpopmin,lrange,mset,mget,xadd,function_load"
)
SCENARIOS = ["bullmq", "redlock", "rate-limiter-flexible", "socket.io-sharded", "socket.io-classic"]


@pytest.mark.parametrize("scenario", SCENARIOS)
def test_a_library_keeps_its_state_through_a_failover(cluster, scenario):
    ports = [str(node.port) for node in cluster.nodes]
    command = ["timeout", "60", "node", Path(__file__).with_name("libraries.js"), scenario, *ports]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as program:
        assert "fail over\n" in program.stdout
        shard = cluster.shard_of("t")
        old = cluster.primary(shard)
        old.kill()
        cluster.wait_for_heir(shard, old)
        program.communicate("\n")
    assert program.returncode == 0
    cluster.wait_identical(lacking=[shard])


def tool(*command):
    done = subprocess.run(
        [*map(str, command)], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, timeout=60
    )
    assert done.returncode == 0, done.stdout
    return done.stdout


@pytest.mark.parametrize("prefix", ["redis", f"{PROGRAMS}/valkey"], ids=["redis", "valkey"])
def test_the_benchmark_and_the_cluster_check_run_clean(cluster, prefix):
    port = cluster.nodes[0].port
    report = tool(f"{prefix}-benchmark", "--cluster", "-p", port, "-n", 600, "-c", 6, "-q", "-t", BENCHMARKS)
    assert "rror" not in report and "WARNING" not in report, report
    assert report.count("requests per second") >= 20, report

    check = tool(f"{prefix}-cli", "--cluster", "check", cluster.address)
    assert "All nodes agree about slots configuration" in check and "All 16384 slots covered" in check, check
    assert check.count("2 additional replica(s)") == 3, check
