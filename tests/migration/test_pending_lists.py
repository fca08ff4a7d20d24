"""A consumer that reads its pending entries again raises their counts, which Redis and Valkey do not replicate."""

import os

import pytest
from datasets import Client, assert_same
from harness import wait_until
from migrations import both_ways, dumps, migrate, peek, ready, sides


def deliver(server, key, start=">", count=3):
    assert server.call("XREADGROUP", "GROUP", "g", "c", "COUNT", count, "STREAMS", key, start)[0][1]


def make_stream(server, key, entries):
    with server.connect() as connection:
        connection.pipeline(("XADD", key, f"{n + 1}-0", "f", os.urandom(100)) for n in range(entries))
        connection.call("XGROUP", "CREATE", key, "g", 0)


@both_ways
@pytest.mark.parametrize("options", [[], ["--no-fence"]], ids=["blocked", "no-fence"])
def test_the_target_has_each_count_and_time_of_delivery(make_peers, make_cluster, follow, inward, options):
    (source,), (target,) = sides(inward, make_peers(), make_cluster(shards=1, replicas=0))
    streams = {"small": 5, "large": 500, "large, then trimmed": 500, "huge and idle": 5000}
    for key, entries in streams.items():
        make_stream(source, key, entries)
    deliver(source, "huge and idle")
    migration = ready(follow, [source], [target], *options)
    for key in streams:
        deliver(source, key)
    migration.wait_ready()
    for key in 2 * list(streams):
        deliver(source, key, start=0, count=2)
    Client([source]).fill([("XDEL", "large, then trimmed", "1-0")])
    migration.finish()
    for key in streams:
        assert [entry[3] for entry in target.call("XPENDING", key, "g", "-", "+", 3)] == [3, 3, 1]
    assert_same([source], [target], at_least=4)
    migrate([source], [target], "--compare")


def test_rereading_holds_up_no_comparison_and_costs_no_copy_of_a_large_stream(
    make_peers, make_cluster, follow
):
    (source,), (target,) = make_peers(), make_cluster(shards=1, replicas=0).nodes
    make_stream(source, "jobs", 5000)
    deliver(source, "jobs")
    migration = follow([source], [target], "--max-rate", "1")  # It rests between the copy and the comparison.
    wait_until(lambda: peek(target, "EXISTS", "jobs") == 1, "the copy")
    deliver(source, "jobs", start=0)
    migration.wait_for("Ready for the cut-over")
    deliver(source, "jobs")
    migration.wait_ready()
    before = dumps(source)
    deliver(source, "jobs", start=0)
    migration.finish()
    assert dumps(source) == before
    assert_same([source], [target], at_least=1)
