"""quorate standby, quorate promote, STALEREADS and WAITSTANDBY."""

import ssl

import pytest
from fare_holds import FareHolds
from harness import wait_until
from harness.certificates import make_certificates
from pairs import FOREVER, attach, stale

LIBRARY = "#!lua name=fares\nredis.register_function('fare', function() return 7 end)"


def role(cluster):
    return cluster.primary().info("replication").get("standby_role")


@pytest.fixture
def pair(make_cluster):
    source, standby = make_cluster(shards=1, replicas=0), make_cluster(shards=1, replicas=0)
    attach(standby, source)
    return source, standby


def test_a_standby_serves_only_stale_reads(make_cluster):
    source, standby = make_cluster(shards=2, replicas=0), make_cluster(shards=1)
    assert source.call("SET", "a", "1") and source.call("SET", "b", "2")
    attach(standby, source)
    primary, gateway = standby.primary(), standby.add_gateway()
    writes = [("SET", "a", "9"), ("FLUSHALL",), ("EVAL", "return redis.call('DEL', 'a')", 0)]
    reads = [("GET", "a"), ("KEYS", "*"), ("SCAN", 0), ("EVAL_RO", "return redis.call('GET', 'a')", 0)]
    for server in (primary, gateway):
        for command in [*writes, *reads, ("FENCE", "a"), ("FUNCTION", "LOAD", LIBRARY)]:
            assert server.call(*command).code == "STANDBY", command
        for command in writes:
            assert stale(server, *command).code == "STANDBY", command
        assert stale(server, "GET", "a") == "1"
        assert sorted(stale(server, "KEYS", "*")) == ["a", "b"]
    with standby.replicas()[0].connect() as connection:
        assert connection.call("READONLY")
        assert connection.call("GET", "a") == f"MOVED 15495 {primary.address}"
    assert (role(source), role(standby)) == ("source", "standby")
    for cluster in (source, standby):
        assert int(cluster.primary().info()["standby_lag_ms"]) >= 0
        assert " ms behind" in cluster.run("status", cluster.address).stdout


def test_mistakes_are_refused(pair, make_cluster):
    source, standby = pair
    other = make_cluster(shards=1, replicas=0)
    assert other.call("SET", "a", "1")
    for arguments, error in [
        (("standby", other.address, "--of", source.address), "must be empty"),
        (("standby", source.address, "--of", source.address), "same cluster"),
        (("standby", source.address, "--of", standby.address), "is not a source"),
        (("promote", other.address), "is no standby"),
    ]:
        assert error in source.run(*arguments, check=False).stderr
    assert other.call("GET", "a") == "1" and source.call("SET", "a", "2")
    source.kill()
    assert "--source-gone" in standby.run("promote", standby.address, check=False).stderr
    assert "--yes" in standby.run("promote", standby.address, "--source-gone", check=False).stderr
    assert role(standby) == "standby"


def test_a_stale_read_deletes_no_key(pair):
    source, standby = pair
    with source.primary().connect() as connection:
        assert connection.call("SET", "hold", "1", "PX", 1500)
        assert connection.call("WAITSTANDBY", FOREVER) == 1
    source.kill()
    keys = stale(standby.primary(), "DBSIZE")
    wait_until(lambda: stale(standby.primary(), "GET", "hold") is None, "the deadline")
    assert stale(standby.primary(), "KEYS", "*") == []
    assert stale(standby.primary(), "DBSIZE") == keys


@pytest.mark.parametrize("through", ["node", "gateway"])
def test_waitstandby_covers_a_replayed_reply(pair, through):
    source, standby = pair
    server = source.add_gateway(hold_time=2) if through == "gateway" else source.primary()
    once = ("ONCE", "{a}:token", 600_000, "INCR", "{a}")
    standby.kill()
    assert server.call(*once) == 1
    with server.connect(timeout=90) as connection:
        assert connection.call("GET", "{a}") == "1"
        assert "written nothing" in connection.call("WAITSTANDBY", 1)
        assert connection.call(*once) == 1
        assert [connection.call("WAITSTANDBY", 20) for _ in range(2)] == [0, 0]
        standby.start()
        assert connection.call("WAITSTANDBY", FOREVER) == 1
        assert stale(standby.primary(), "GET", "{a}") == "1"
        if through == "gateway":
            standby.kill()
            assert connection.call("INCR", "{a}") == 2
            source.kill()
            assert connection.call("WAITSTANDBY", 20) == 0


def test_planned_promotions_lose_nothing(make_cluster, folder):
    old, new = make_cluster(shards=2, replicas=0), make_cluster(shards=3, replicas=0)
    gateways = {old: old.add_gateway(), new: new.add_gateway()}
    once = ("ONCE", "{a}:token", 600_000, "INCR", "{a}")
    assert old.call(*once) == 1 and gateways[old].call("FUNCTION", "LOAD", LIBRARY)
    attach(new, old)
    with FareHolds(*gateways.values()) as load:
        for _ in range(3):
            load.wait_for_more()
            _, token = old.call("FENCE", "a")
            new.run("promote", new.address)
            assert gateways[old].call("SET", "a", "1").code == "STANDBY"
            repeat = old.primary(old.shard_of("a")).call(*once)
            assert repeat.code == "INDOUBT" and "is not the source" in repeat
            load.check(gateways[new], load.acknowledged)
            assert new.call("FENCE", "a")[1] > token
            assert new.call(*once) == 1 and gateways[new].call("FCALL", "fare", 1, "a") == 7
            old, new = new, old
        load.wait_for_more()
    assert not any("copied from the source again" in node.log() for node in old.nodes + new.nodes)


def test_nodes_use_tls_and_a_login_of_their_own(make_cluster, folder):
    authority = str(folder / "root.pem")
    settings = make_certificates(folder) | {"tls": "all", "tls_ca_file": authority, "start": False}

    def make(password):
        env = {"QUORATE_PASSWORD": password, "QUORATE_TLS_CA_FILE": authority}
        cluster = make_cluster(shards=1, replicas=0, env=env, **settings)
        cluster.tls = ssl.create_default_context(cafile=authority)
        cluster.start()
        cluster.create(1, 0)
        return cluster

    source, standby = make("open sesame"), make("open barley")
    (folder / "password").write_text("open sesame")
    assert source.call("SET", "a", "1")
    attach(standby, source, "--source-password-file", folder / "password")
    standby.run("promote", standby.address, "--source-password-file", folder / "password")
    with standby.primary().connect(timeout=90) as connection:
        assert connection.call("INCR", "a") == 2 and connection.call("WAITSTANDBY", FOREVER) == 1


def test_an_old_source_stops_and_turns_round(pair, make_cluster, folder):
    old, new = pair
    with old.primary().connect() as connection:
        assert connection.call("SET", "confirmed", "1") and connection.call("WAITSTANDBY", FOREVER) == 1
        new.kill()
        assert connection.call("SET", "stray", "1") and connection.call("WAITSTANDBY", 20) == 0
    _, token = old.call("FENCE", "a")
    old.primary().pause()
    new.start()
    new.run("promote", new.address, "--source-gone", "--yes")
    assert new.call("SET", "later", "1") and new.call("FENCE", "a")[1] > token
    old.nodes[0].resume()
    wait_until(lambda: role(old) == "stopped", "the old source to stop")
    assert old.primary().call("SET", "a", "1").code == "STANDBY"
    assert "is not a source" in new.run("standby", new.address, "--of", old.address, check=False).stderr

    attach(old, new, "--set-aside", folder / "aside")
    assert sorted(stale(old.primary(), "KEYS", "*")) == ["confirmed", "later"]
    assert (folder / "aside" / "changed-keys.txt").read_text() == "stray\n"
    scratch = make_cluster(shards=1, replicas=0)
    scratch.run("restore", scratch.address, folder / "aside", "--yes")
    assert scratch.call("INCR", "stray") == 2
