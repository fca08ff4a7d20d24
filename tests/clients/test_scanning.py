"""A stock client that lists every primary's keys gets them all, or an error."""

import pytest
from harness import wait_until
from redis.cluster import RedisCluster
from redis.exceptions import RedisClusterException, RedisError


def test_a_shard_that_is_down_is_not_passed_over_in_silence(make_cluster):
    cluster = make_cluster(shards=3, replicas=0)
    stand_in, lost, other = (cluster.primary(shard) for shard in range(3))
    keys = [cluster.key(shard) for shard in range(3)]
    for key in keys:
        assert cluster.call("SET", key, 1) == "OK"
    lost.kill()
    for node in (stand_in, other):
        wait_until(lambda node=node: lost.id not in str(node.call("CLUSTER", "SLOTS")), "a stand-in")

    with RedisCluster(stand_in.host, stand_in.port, decode_responses=True) as client:
        seen = set()
        with pytest.raises((RedisError, RedisClusterException)):
            seen.update(client.scan_iter())
        assert seen == {keys[0], keys[2]}
        with pytest.raises((RedisError, RedisClusterException)):
            client.keys(target_nodes=client.PRIMARIES)
        assert list(client.scan_iter(match=keys[0])) == [keys[0]]
        assert [client.get(keys[0]), client.get(keys[2])] == ["1", "1"]
    assert "shard 1 cannot be listed" in stand_in.call("SCAN", 0, "MATCH", keys[1])
    cursor, _ = stand_in.call("SCAN", 0)

    lost.start()
    cluster.wait_healthy()
    wait_until(lambda: "Start again" in stand_in.call("SCAN", cursor), "the old scan to be refused")
    with RedisCluster(stand_in.host, stand_in.port, decode_responses=True) as client:
        assert set(client.scan_iter()) == set(keys)
