"""Scripts outlive the node that they were sent to, and a runaway one does not take its node down."""

import time

from harness import wait_until

LIBRARY = """#!lua name=fares
redis.register_function('charge', function(keys) return redis.call('INCR', keys[1]) end)"""


def test_scripts_and_functions_run_on_a_replica_that_was_replaced_and_promoted(make_cluster):
    cluster = make_cluster(shards=1)
    primary, replaced, _ = cluster.copies()
    sha = primary.call("SCRIPT", "LOAD", "return redis.call('INCR', KEYS[1])")
    assert primary.call("FUNCTION", "LOAD", LIBRARY) == "fares"

    replaced.restart(empty=True)
    cluster.wait_healthy()
    assert replaced.call("CLUSTER", "FAILOVER") == "OK"
    assert cluster.wait_for_heir(0, primary) is replaced
    assert cluster.call("EVALSHA", sha, 1, "count") == 1
    assert cluster.call("FCALL", "charge", 1, "count") == 2
    cluster.wait_identical()


def test_endless_scripts_are_stopped_and_cause_no_failover(make_cluster):
    cluster = make_cluster(shards=1)
    before = cluster.shard()
    endless = ["while true do end", "string.find(('a'):rep(99), ('a*'):rep(40) .. 'b')"] * 3
    hungry = "local t = {} while true do t[#t + 1] = ('x'):rep(1e6) .. #t end"
    with cluster.primary().connect() as connection:
        replies = connection.pipeline(["EVAL", body, 0] for body in [*endless, hungry])
        assert all("was stopped at its limit" in reply for reply in replies), replies
        assert connection.call("EVAL", "return redis.call('INCR', KEYS[1])", 1, "count") == 1
    assert cluster.shard()["epoch"] == before["epoch"]


TRANSFER = """local b = redis.call('GET', KEYS[2]) redis.call('DECRBY', KEYS[1], 1)
for i = 1, ARGV[1] do end
return redis.call('SET', KEYS[2], b + 1)"""


def test_a_transfer_is_whole_or_absent_whether_its_node_stalls_or_stops_it(make_cluster):
    cluster = make_cluster(shards=1, replicas=0, script_time="1s")
    node = cluster.primary()
    node.call("MSET", "{t}a", 0, "{t}b", 0)
    with node.connect() as connection:
        # Together these run for a fraction of the limit, and the stall falls inside one of them.
        connection.send(*[["EVAL", TRANSFER, 2, "{t}a", "{t}b", 300_000]] * 100)
        wait_until(lambda: node.call("GET", "{t}b") != "0", "the first transfer")
        node.pause()
        time.sleep(1.2)
        node.resume()
        assert [connection.read() for _ in range(100)] == ["OK"] * 100
        assert "was stopped" in connection.call("EVAL", TRANSFER, 2, "{t}a", "{t}b", 10**12)
    assert node.call("MGET", "{t}a", "{t}b") == ["-100", "100"]


def test_a_new_node_draws_the_numbers_that_a_new_redis_draws(make_cluster):
    cluster = make_cluster(shards=1, replicas=0)
    assert cluster.call("EVAL", "return {math.random(1e6), math.random(1e6)}", 0) == [396465, 840486]
