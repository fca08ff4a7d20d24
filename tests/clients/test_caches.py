"""The caches of redis-py and node-redis, directly and through a gateway."""

import contextlib
import subprocess
from pathlib import Path

import pytest
from application import PROGRAMS
from harness import PATIENT, wait_until

LIBRARIES = {"redis-py": (PROGRAMS / "python", "caching.py"), "node-redis": ("node", "caching.js")}


@contextlib.contextmanager
def caching_client(library, kind, port):
    interpreter, script = LIBRARIES[library]
    command = ["timeout", "120", interpreter, Path(__file__).with_name(script), kind, str(port)]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as program:

        def get(key):
            print(key, file=program.stdin, flush=True)
            assert (line := program.stdout.readline()), "the client has ended"
            return line.strip()

        yield get


@pytest.mark.parametrize("kind", ["node", "gateway"])
@pytest.mark.parametrize("library", LIBRARIES)
def test_a_cache_spares_the_shard_and_follows_a_hand_over(make_cluster, library, kind):
    cluster = make_cluster(shards=1, **PATIENT)
    old = cluster.primary()
    server = cluster.add_gateway() if kind == "gateway" else old
    with server.connect() as probe:  # A new cluster's gateway may not have heard of its protocol level yet.
        probe.call("HELLO", 3)
        wait_until(lambda: probe.call("CLIENT", "TRACKING", "on") == "OK", "tracking")
    with caching_client(library, kind, server.port) as get:
        for price in "12":
            cluster.call("SET", "surge", price)
            wait_until(lambda price=price: get("surge") == price, "the new price")

        def spares_the_shard():
            calls = old.info()["cmdstat_get"]
            assert {get("surge") for _ in range(100)} == {"2"}
            return old.info()["cmdstat_get"] == calls

        wait_until(spares_the_shard, "100 reads in a row from the cache")

        assert cluster.replicas()[0].call("CLUSTER", "FAILOVER") == "OK"
        cluster.wait_for_heir(0, old)
        for price in "34":
            cluster.call("SET", "surge", price)
            wait_until(lambda price=price: get("surge") == price, "the heir's price")
