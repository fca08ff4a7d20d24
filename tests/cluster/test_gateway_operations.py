"""An operator who has only a gateway's address can still inspect and change the whole cluster."""

import json

import pytest
from harness import key_slot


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
        assert "quorate set" in client.call("CONFIG", "SET", "timeout", 5)

        for shard in (0, 1):
            cluster.primary(shard).call("AUTH", "stranger", "wrong")
        entries = str(client.call("ACL", "LOG"))
        assert all(f"laddr={cluster.primary(shard).address}" in entries for shard in (0, 1)), entries
        assert len(client.call("ACL", "LOG", 1)) == 1
        assert client.call("ACL", "LOG", "RESET") == "OK"
        assert client.call("ACL", "LOG") == []


def test_the_tools_find_every_node_from_a_gateway(make_cluster):
    cluster = make_cluster(shards=2)
    gateway = cluster.add_gateway()
    cluster.run("set", gateway.address, "maxclients", 700)
    cluster.run("user", gateway.address, "trips", "--", "on", "nopass", "~trip:*", "+get")
    cluster.run("reload", gateway.address)
    for node in cluster.nodes:
        assert node.call("CONFIG", "GET", "maxclients") == ["maxclients", "700"]
        assert "trips" in node.call("ACL", "USERS")
    with gateway.connect() as client:
        client.pipeline([("INCR", "busy")] * 20000)
    assert "busy" in json.dumps(json.loads(cluster.run("hotkeys", gateway.address, "--json").stdout))
