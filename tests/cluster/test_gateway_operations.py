"""An operator who has only a gateway's address can still inspect and change the whole cluster."""

import json

import pytest
from harness import Connection, key_slot


@pytest.mark.parametrize("protocol", [2, 3])
def test_figures_of_single_nodes_are_merged(make_cluster, protocol):
    cluster = make_cluster(shards=2)
    small, large = cluster.key(0), cluster.key(1)
    with cluster.add_gateway().connect() as client:
        client.call("HELLO", protocol)
        client.pipeline([("SET", small, 1), ("SET", large, 1), ("SET", f"{large}2", 1)])
        fullest = client.call("CLUSTER", "SLOT-STATS", "ORDERBY", "key-count", "LIMIT", 2)
        assert [row[0] for row in fullest] == [key_slot(large), key_slot(small)]
        assert [row[0] for row in client.call("CLUSTER", "SLOT-STATS", "SLOTSRANGE", 8190, 8193)] == [
            8190,
            8191,
            8192,
            8193,
        ]
        assert client.call("CLUSTER", "SLOT-STATS", "ORDERBY", "nothing").code == "ERR"
        assert client.call("LASTSAVE") == min(cluster.primary(shard).call("LASTSAVE") for shard in (0, 1))
        assert client.call("CLUSTER", "LINKS") == []
        assert "quorate user" in client.call("ACL", "SETUSER", "trips")
        assert client.call("ACL", "USERS") == ["default"]

        for shard in (0, 1):
            cluster.primary(shard).call("AUTH", "stranger", "wrong")
        entries = str(client.call("ACL", "LOG"))
        assert all(f"laddr={cluster.primary(shard).address}" in entries for shard in (0, 1)), entries
        assert len(client.call("ACL", "LOG", 1)) == 1
        assert client.call("ACL", "LOG", "RESET") == "OK"
        assert client.call("ACL", "LOG") == []


def test_hot_keys_and_slow_commands_cover_every_shard(make_cluster):
    cluster = make_cluster(shards=2, replicas=0)
    warm, hot = cluster.key(0), cluster.key(1)
    with cluster.add_gateway().connect() as client:
        client.pipeline([("GET", warm), *[("INCR", hot)] * 9] * 2000)
        _, (reads, writes), _, slots, _, keys = client.call("QUORATE", "HOTKEYS")
        assert 0 < reads < writes and [row[3] for row in keys[:2]] == [hot, warm]
        assert [row[2] for row in slots[:2]] == [key_slot(hot), key_slot(warm)]
        assert len(client.call("QUORATE", "HOTKEYS", 1)[5]) == 1
        assert client.call("QUORATE", "HOTKEYS", 0).code == "ERR"

        assert client.call("SLOWLOG", "RESET") == "OK"
        for key in (warm, hot):
            client.call("EVAL", "for i = 1, 5e6 do end", 1, key)
        assert client.call("SLOWLOG", "LEN") >= 2
        assert {warm, hot} <= {entry[3][-1] for entry in client.call("SLOWLOG", "GET", -1)}


def test_settings_and_acl_files_are_applied_on_every_node(make_cluster, folder):
    (folder / "acl").write_text("user trips on >t +get\n")
    cluster = make_cluster(shards=2, acl_file=folder / "acl", env={"QUORATE_PASSWORD": "root-secret"})
    gateway = cluster.add_gateway()
    (folder / "acl").write_text("user fares on >f +get\n")
    assert gateway.call("CONFIG", "SET", "timeout", 500) == gateway.call("ACL", "LOAD") == "OK"
    assert gateway.call("CONFIG", "SET", "timeout", "soon").code == "ERR"
    with Connection(gateway.host, gateway.port) as client:
        assert (
            client.call("CONFIG", "SET", "timeout", 1).code == client.call("GATEWAY", "MAP").code == "NOAUTH"
        )
        assert client.call("AUTH", "fares", "f") == "OK"
        assert client.call("CONFIG", "SET", "timeout", 1).code == "NOPERM"
    for node in cluster.nodes:
        assert node.call("CONFIG", "GET", "timeout") == ["timeout", "500"]
        assert node.call("ACL", "USERS") == ["default", "fares"]


def test_the_tools_find_every_node_from_a_gateway(make_cluster):
    cluster = make_cluster(shards=2)
    gateway = cluster.add_gateway()
    cluster.run("set", gateway.address, "maxclients", 700)
    cluster.run("user", gateway.address, "trips", "--", "on", "nopass", "~trip:*", "+get")
    cluster.run("reload", gateway.address)
    assert cluster.primary(1).address in cluster.run("status", gateway.address).stdout
    for node in cluster.nodes:
        assert node.call("CONFIG", "GET", "maxclients") == ["maxclients", "700"]
        assert "trips" in node.call("ACL", "USERS")
    with gateway.connect() as client:
        client.pipeline([("INCR", "busy")] * 20000)
    assert "busy" in json.dumps(json.loads(cluster.run("hotkeys", gateway.address, "--json").stdout))


def test_a_shard_keeps_replies_only_for_the_writes_in_flight(make_cluster):
    cluster = make_cluster(shards=1, replicas=0)
    with cluster.add_gateway().connect() as client:
        client.pipeline([("INCR", "k")] * 20000)
        client.call("INCR", "k")
    figures = cluster.primary().info("clients")
    assert figures["gateway_sessions"] == "1" and 0 < int(figures["gateway_reply_bytes"]) < 100


def test_a_setting_that_came_through_a_gateway_outlasts_a_restart(make_cluster):
    cluster = make_cluster(shards=1)
    gateway = cluster.add_gateway()
    for classes in ("xE", "gE"):
        assert gateway.call("CONFIG", "SET", "notify-keyspace-events", classes) == "OK"
    cluster.kill()
    cluster.start()
    assert {node.call("CONFIG", "GET", "notify-keyspace-events")[1] for node in cluster.nodes} == {"gE"}
