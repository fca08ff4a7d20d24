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


def library(name, function, result):
    return f"#!lua name={name}\nredis.register_function('{function}', function() return {result} end)"


def test_a_move_adds_libraries_and_overwrites_none(make_cluster):
    cluster = make_cluster(shards=2, replicas=0)
    primaries = [cluster.primary(shard) for shard in (0, 1)]
    for number, node in enumerate(primaries):
        node.call("FUNCTION", "LOAD", library("fares", "price", number))
        node.call("FUNCTION", "LOAD", library(f"rival{number}", "shared", number))
        node.call("FUNCTION", "LOAD", library(f"only{number}", f"own{number}", number))
        for deleted in (0, 1):
            node.call("FUNCTION", "LOAD", library(f"old{deleted}", f"old{deleted}", 0))
        node.call("FUNCTION", "DELETE", f"old{number}")
    shas = [node.call("SCRIPT", "LOAD", f"return {number}") for number, node in enumerate(primaries)]

    cluster.run("reshard", cluster.address, "--shards", 1, "--yes")
    (shard,) = (shard for shard in cluster.status()["shards"] if shard["slot_count"])
    target = cluster.node(shard["primary"])
    kept = primaries.index(target)
    assert [target.call("FCALL", name, 0) for name in ("price", "shared", "own0", "own1")] == [
        kept,
        kept,
        0,
        1,
    ]
    listed = {about[1] for about in target.call("FUNCTION", "LIST")}
    assert listed == {"fares", f"rival{kept}", "only0", "only1", f"old{1 - kept}"}
    assert target.call("SCRIPT", "EXISTS", *shas) == [1, 1]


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
