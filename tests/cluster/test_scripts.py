"""Scripts outlive the node that they were sent to, and a runaway one does not take its node down."""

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
