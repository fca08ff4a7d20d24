"""A shard remembers its flushes of scripts, and so takes a gateway's copy of a script only if that came later."""

import hashlib
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import wait_until
from pairs import attach, confirm

KEYS = "abcdefgh"


def sha_of(body):
    return hashlib.sha1(body.encode()).hexdigest()


def calls(client, body, command="EVALSHA"):
    """The different replies for keys of all shards."""
    return {str(reply)[:8] for reply in client.pipeline((command, sha_of(body), 1, key) for key in KEYS)}


def flush_directly(cluster):
    """The first shard is flushed more often, as when a client also sends the command to replicas."""
    for node in [cluster.primary(0)] * 3 + [cluster.primary(1)]:
        assert node.call("SCRIPT", "FLUSH") == "OK"


@pytest.mark.parametrize("direct", [False, True])
@pytest.mark.parametrize("event", ["restart", "failover", "resharding", "restore"])
def test_a_flush_outlasts(make_cluster, folder, event, direct):
    cluster = make_cluster(shards=2, replicas=2 * (event == "failover"), spares=int(event == "resharding"))
    gateway = cluster.add_gateway(hold_time=60)
    with gateway.connect(90) as client:
        if event == "restore":
            cluster.run("backup", cluster.address, folder / "backup")
        assert client.call("EVAL", "return 1", 1, "a") == 1
        flush_directly(cluster) if direct else cluster.add_gateway().call("SCRIPT", "FLUSH")
        assert client.call("EVAL", "return 2", 1, cluster.key(1)) == 2
        primaries = [cluster.primary(shard) for shard in range(2)]
        if event in ("restart", "failover"):
            for node in primaries:
                node.kill()
                node.start()
                cluster.wait_healthy()
        elif event == "resharding":
            cluster.run("reshard", cluster.address, "--shards", 3, "--yes")
        else:
            cluster.run("restore", cluster.address, folder / "backup", "--replace", "--yes")
        assert calls(client, "return 1") == {"NOSCRIPT"} and calls(client, "return 2") == {"2"}


def test_a_flush_at_a_source_holds_at_its_standbys_gateway(make_cluster):
    source, standby = make_cluster(shards=1, replicas=0), make_cluster(shards=2, replicas=0)
    attach(standby, source)
    with standby.add_gateway().connect() as client:
        assert client.call("STALEREADS") == "OK" and client.call("EVAL_RO", "return 1", 1, "a") == 1
        assert calls(client, "return 1", "EVALSHA_RO") == {"1"}
        assert source.add_gateway().call("SCRIPT", "FLUSH") == "OK"
        for key in KEYS:
            confirm(source, "SET", key, 1)
        assert calls(client, "return 1", "EVALSHA_RO") == {"NOSCRIPT"}
        standby.run("promote", standby.address)
        assert calls(client, "return 1") == {"NOSCRIPT"}


def test_a_script_that_is_called_through_one_gateway_ends_with_a_flush_through_another(make_cluster):
    cluster = make_cluster(shards=4, replicas=0)
    gateway, operator = cluster.add_gateway(), cluster.add_gateway()

    def keep_calling(body, stop):
        with gateway.connect(60) as caller:
            while not stop.is_set():
                calls(caller, body)

    with gateway.connect(60) as client, ThreadPoolExecutor(4) as pool:
        for body in (f"return {n}" for n in range(100)):
            assert (
                client.pipeline([("EVAL", body, 1, "a"), ("EVALSHA", sha_of(body), 1, "b")])
                == [int(body[7:])] * 2
            )
            stop = threading.Event()
            callers = [pool.submit(keep_calling, body, stop) for _ in range(4)]
            flushed = operator.call("SCRIPT", "FLUSH")
            time.sleep(0.005)
            stop.set()
            for caller in callers:
                caller.result()
            assert flushed == "OK" and calls(client, body) == {"NOSCRIPT"}


def test_a_script_that_a_full_shard_could_not_store_outlasts_its_failover(make_cluster):
    cluster = make_cluster(shards=1, maxmemory="30mb")
    with cluster.add_gateway(hold_time=60).connect(90) as client:
        assert any(client.call("SET", n, "x" * 500_000) != "OK" for n in range(200))
        assert client.pipeline([("MULTI",), ("EVAL", "return 7", 1, "a"), ("EXEC",)])[-1] == [7]
        assert cluster.primary().call("SCRIPT", "EXISTS", sha_of("return 7")) == [0]
        cluster.primary().kill()
        assert calls(client, "return 7") == {"7"}


def test_a_gateway_does_not_say_that_a_script_exists_which_some_shard_would_refuse(make_cluster):
    cluster = make_cluster(shards=2, replicas=0)
    gateway, other = cluster.add_gateway(), cluster.add_gateway()
    assert gateway.call("EVAL", "return 1", 1, "a") == 1 and other.call("SCRIPT", "FLUSH") == "OK"
    assert other.call("EVAL", "return 1", 1, "a") == 1
    assert [each.call("SCRIPT", "EXISTS", sha_of("return 1")) for each in (gateway, other)] == [[0], [1]]


def test_a_flush_that_cannot_reach_every_shard_changes_nothing(make_cluster):
    cluster = make_cluster(shards=3, replicas=0)
    gateway, key = cluster.add_gateway(hold_time=1), cluster.key(0)
    sha = gateway.call("SCRIPT", "LOAD", "return 1")
    cluster.stop([cluster.primary(2)])
    assert gateway.call("SCRIPT", "FLUSH").code == "TRYAGAIN" and gateway.call("EVALSHA", sha, 1, key) == 1


def test_a_gateway_passes_on_its_scripts_but_none_that_was_flushed(make_cluster):
    cluster = make_cluster(shards=2, replicas=0)
    old = cluster.add_gateway()
    with old.connect() as client:
        assert client.call("EVAL", "return 1", 1, "a") == 1 and client.call("SCRIPT", "FLUSH") == "OK"
        assert client.call("EVAL", "return 2", 1, "a") == 2
        old.start_successor(cluster)
        wait_until(lambda: not old.running, "the old gateway to exit")
        assert calls(client, "return 1") == {"NOSCRIPT"} and calls(client, "return 2") == {"2"}


def test_a_user_who_may_only_call_scripts_cannot_offer_one_as_a_gateway_does(make_cluster):
    node = make_cluster(shards=1, replicas=0).primary()
    tag = (1).to_bytes(8, "little") + bytes(32) + b"\xff\xff"

    def offer(user, body, sha):
        with node.connect() as link:
            assert link.call("AUTH", user, "any") == "OK" and link.call("GATEWAY", "HELLO", "g", "LEVEL", 5)
            assert link.call("GATEWAY", "EXPECT", tag, "SCRIPT", sha, b"\2\0\0", body) == "OK"
            return str(link.call("TAGGED", tag, "EVALSHA_RO", sha, 0)[0])[:8]

    assert node.call("ACL", "SETUSER", "caller", "on", "nopass", "+evalsha_ro") == "OK"
    assert offer("caller", "return 1", sha_of("return 1")) == "NOSCRIPT"
    assert offer("default", "return 2", sha_of("return 1")) == "NOSCRIPT"
    assert offer("default", "return 1", sha_of("return 1")) == "1"
