"""INFO has what Redis's monitoring tools read from it."""

import time

import pytest
import redis
from harness import wait_until


def test_errors_include_redirects_and_resetstat_zeroes_the_totals(make_cluster):
    replica = make_cluster(shards=1).replicas()[0]
    with replica.connect() as connection:
        assert {reply.code for reply in connection.pipeline([["SET", "key", 1]] * 50)} == {"MOVED"}
        connection.pipeline([["PING"]] * 1000)
    assert replica.info()["errorstat_MOVED"] == "count=50"
    assert replica.call("CONFIG", "RESETSTAT") == "OK"
    after = replica.info()
    assert int(after["total_commands_processed"]) < 5
    assert int(after["total_net_input_bytes"]) < 1000
    assert "errorstat_MOVED" not in after


def test_a_replica_says_for_how_long_its_link_has_been_down(make_cluster):
    cluster = make_cluster(shards=1)
    primary, replica, other = cluster.copies()
    assert "master_link_down_since_seconds" not in replica.info()
    cluster.kill([other, primary])
    wait_until(lambda: replica.info()["master_link_status"] == "down", "the link's end")
    assert int(replica.info()["master_link_down_since_seconds"]) in range(-1, 60)


def test_lastsave_memory_stats_and_timeout_work_as_tools_expect(make_cluster):
    node = make_cluster(shards=1, replicas=0).primary()
    client = redis.Redis(node.host, node.port)
    client.set("key", "x" * 1_000_000)
    stats = client.memory_stats()
    assert stats["keys.count"] == 1
    assert 1_000_000 < stats["dataset.bytes"] <= stats["total.allocated"]

    before = client.lastsave()
    wait_until(lambda: time.time() > before.timestamp() + 1, "the next second")
    client.bgsave(schedule=False)
    wait_until(lambda: client.lastsave() > before, "the snapshot")

    assert client.config_set("timeout", 1)
    assert client.config_get("*timeout").items() >= {"timeout": "1", "idle-timeout": "1000"}.items()
    with node.connect() as idle, pytest.raises(ConnectionError):
        idle.read()
