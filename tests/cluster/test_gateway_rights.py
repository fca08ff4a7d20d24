"""A user's bans hold for the commands that a gateway answers itself."""

import pytest

OWN = [
    *("PING", "ECHO a", "SELECT 0", "ASKING", "READONLY", "READWRITE", "STALEREADS", "ROLE", "UNWATCH"),
    *("DISCARD", "UNSUBSCRIBE", "PUNSUBSCRIBE", "SUNSUBSCRIBE", "WAIT 0 0", "WAITAOF 0 0 0", "MONITOR"),
    *(f"CLIENT {words}" for words in ("ID", "GETNAME", "SETNAME a", "INFO", "LIST", "TRACKING OFF")),
    *(f"CLUSTER {words}" for words in ("SLOTS", "SHARDS", "NODES", "INFO", "MYID", "KEYSLOT a", "LINKS")),
]


@pytest.fixture
def cluster(make_cluster):
    cluster = make_cluster(shards=1, replicas=0)
    cluster.run("user", cluster.address, "fares", "on nopass ~* +get +incr +exec")
    return cluster


def test_a_gateway_refuses_what_a_node_refuses(cluster):
    with cluster.add_gateway().connect() as client, cluster.primary().connect() as direct:
        assert client.call("AUTH", "fares", "any") == direct.call("AUTH", "fares", "any") == "OK"
        assert client.call("ROLE").code == "NOPERM" and "role" in str(cluster.call("ACL", "LOG"))
        for words in map(str.split, OWN):
            refusal = direct.call(*words)
            assert refusal.code == "NOPERM" and client.call(*words) == refusal


def test_nothing_runs_behind_a_multi_that_is_denied(cluster):
    with cluster.add_gateway().connect() as client:
        assert client.call("AUTH", "fares", "any") == "OK"
        refusal = client.pipeline([("MULTI",), ("INCR", "n"), ("EXEC",)])[-1]
        assert "NOPERM" in refusal and refusal.code == "EXECABORT" and client.call("GET", "n") is None


@pytest.mark.parametrize("user", ["fares", "default"])
def test_a_change_of_rights_reaches_an_open_connection(cluster, user):
    with cluster.add_gateway().connect() as client:
        assert user == "default" or client.call("AUTH", user, "any") == "OK"
        for _ in range(2):
            cluster.run("user", cluster.address, user, "on +echo")
            assert client.call("ECHO", "a") == "a"
            cluster.run("user", cluster.address, user, "on -echo")
            assert client.call("ECHO", "a").startswith("NOPERM")


def test_the_last_known_rights_hold_while_no_node_answers(cluster):
    cluster.run("user", cluster.address, "fares", "+ping")
    with cluster.add_gateway().connect() as client:
        assert client.call("AUTH", "fares", "any") == "OK"
        cluster.primary().kill()
        assert client.call("PING") == "PONG" and client.call("ECHO", "a").startswith("NOPERM")
