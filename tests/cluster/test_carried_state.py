"""What a client carries from one node to another, and what a slot move carries from one shard to another."""

import pytest


def scan_all(call, command, cursor="0"):
    found = set()
    while True:
        cursor, page = call(*command, cursor, "COUNT", 100)
        found.update(page)
        if cursor == "0":
            return found


@pytest.mark.parametrize("env", [{}, {"QUORATE_CLUSTER_SECRET": "a secret that the nodes share"}])
def test_a_scan_goes_on_at_a_new_primary(make_cluster, env):
    cluster = make_cluster(shards=1, env=env)
    primary, heir, _ = cluster.copies()
    names = {f"{{t}}{number}" for number in range(2000)}
    pairs = [word for name in names for word in (name, name)]
    primary.call("MSET", *pairs)
    primary.call("HSET", "hash", *pairs)
    primary.call("SADD", "set", *names)
    primary.call("ZADD", "zset", *(word for name in names for word in (1, name)))
    commands = [["SCAN"], ["HSCAN", "hash"], ["SSCAN", "set"], ["ZSCAN", "zset"]]
    halves = [primary.call(*command, 0, "COUNT", 1000) for command in commands]

    assert heir.call("CLUSTER", "FAILOVER") == "OK"
    assert cluster.wait_for_heir(0, primary) is heir
    cluster.wait_healthy()
    for command, (cursor, first) in zip(commands, halves, strict=True):
        assert cursor != "0"
        assert names <= scan_all(heir.call, command, cursor) | set(first), command


def test_a_cursor_from_another_cluster_is_refused(make_cluster):
    nodes = [
        make_cluster(shards=1, replicas=0, env={"QUORATE_CLUSTER_SECRET": secret * 16}).primary()
        for secret in "ab"
    ]
    for node in nodes:
        node.call("SADD", "set", *range(1000))
    cursor, _ = nodes[0].call("SSCAN", "set", 0)
    assert "invalid cursor" in nodes[1].call("SSCAN", "set", cursor)


def test_a_gateways_scan_covers_shards_that_started_with_different_secrets(make_cluster, folder):
    secret = folder / "secret"
    secret.write_text("the old cluster secret")
    cluster = make_cluster(shards=2, replicas=0, cluster_secret_file=secret)
    secret.write_text("the new cluster secret")
    cluster.run("reload", cluster.address)
    cluster.primary(1).restart()
    cluster.wait_healthy()
    names = {f"key{number}" for number in range(1000)}
    with cluster.add_gateway().connect() as client:
        client.pipeline(("SET", name, 1) for name in names)
        assert scan_all(client.call, ["SCAN"]) == names
