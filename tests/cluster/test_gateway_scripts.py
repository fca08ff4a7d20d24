"""A script that a gateway has seen runs on every shard, and no transaction runs in part for lack of one."""

import hashlib
import itertools
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import wait_until
from harness.connection import key_in
from harness.network import count_packets, drop_packets, private_network

ADD = "return redis.call('incr', KEYS[1])"
SHA = hashlib.sha1(ADD.encode()).hexdigest()


def charge(client, key):
    return client.pipeline([("MULTI",), ("EVALSHA", SHA, 1, key), ("INCR", f"{key}:log"), ("EXEC",)])[-1]


def test_a_transaction_that_did_not_run_brings_no_script(make_cluster):
    cluster = make_cluster(replicas=0)
    gateway, (first, aborted, discarded) = cluster.add_gateway(), map(cluster.key, range(3))
    with gateway.connect() as client:
        assert client.call("EVAL", ADD, 1, first) == 1
        assert client.call("WATCH", aborted) == gateway.call("SET", aborted, 0) == "OK"
        assert charge(client, aborted) is None and charge(client, aborted) == [1, 1]
        client.pipeline([("MULTI",), ("EVALSHA", SHA, 1, discarded), ("DISCARD",)])
        assert client.call("EVALSHA", SHA.upper(), 1, discarded) == 1


def test_a_transaction_whose_script_is_missing_does_not_run(make_cluster):
    cluster = make_cluster(replicas=0)
    key = cluster.key(1)
    with cluster.add_gateway().connect() as client:
        refusal = charge(client, key)
        assert refusal.code == "EXECABORT" and "NOSCRIPT" in refusal
        assert client.call("GET", f"{key}:log") is None
        assert cluster.primary(1).call("SCRIPT", "LOAD", ADD) == SHA and charge(client, key) == [1, 1]


def test_a_flush_through_one_gateway_holds_at_another(make_cluster):
    cluster = make_cluster(replicas=0)
    operator, keys = cluster.add_gateway(), [cluster.key(shard) for shard in range(3)]
    with cluster.add_gateway().connect() as client:
        assert client.call("EVAL", ADD, 1, keys[0]) == client.call("EVALSHA", SHA, 1, keys[1]) == 1
        assert client.call("SCRIPT", "EXISTS", SHA) == [1] and operator.call("SCRIPT", "FLUSH") == "OK"
        for key in keys[::-1] * 2:
            assert "NOSCRIPT" in charge(client, key)
            assert "NOSCRIPT" in str(client.call("EVALSHA", SHA, 1, key))
            assert "NOSCRIPT" in str(client.call("ONCE", f"{key}token", 9000, "EVALSHA", SHA, 1, key))
        assert client.call("SCRIPT", "EXISTS", SHA) == [0]
        assert [client.call("EVAL", ADD, 1, keys[0]), client.call("EVALSHA", SHA, 1, keys[2])] == [2, 1]


def test_a_script_that_never_ran_is_unknown_as_at_a_node(make_cluster):
    cluster, broken = make_cluster(shards=1, replicas=0), "return +"
    script = [("MULTI",), ("EVAL", ADD, 1, "k"), ("DISCARD",), ("EVALSHA", SHA, 1, "k"), ("EVAL", broken, 0)]
    script += [("EVALSHA", hashlib.sha1(broken.encode()).hexdigest(), 0)]
    with cluster.add_gateway().connect() as client, cluster.primary().connect() as direct:
        assert direct.pipeline(script) == client.pipeline(script)
        both = [("MULTI",), ("EVAL", ADD, 1, "k"), ("EVALSHA", SHA, 1, "k"), ("EXEC",)]
        assert client.pipeline(both)[-1] == [1, 2]


@pytest.mark.parametrize("lost, elsewhere", [(["-eval"], 1), (["-eval", "-eval_ro", "-script"], "NOSCRIPT")])
def test_a_user_who_loses_eval_is_never_told_that_its_evalsha_is_forbidden(make_cluster, lost, elsewhere):
    cluster = make_cluster(replicas=0)
    for node in cluster.nodes:
        assert node.call("ACL", "SETUSER", "trips", "on", ">t", "~*", "+@all") == "OK"
    with cluster.add_gateway().connect() as client:
        assert client.call("AUTH", "trips", "t") == "OK" and client.call("EVAL", ADD, 1, cluster.key(0)) == 1
        assert cluster.primary(1).call("SCRIPT", "LOAD", ADD) == SHA
        for node in cluster.nodes:
            assert node.call("ACL", "SETUSER", "trips", *lost) == "OK"
        assert client.call("EVALSHA", SHA, 1, cluster.key(1)) == 1
        reply = client.call("EVALSHA", SHA, 1, cluster.key(2))
        assert getattr(reply, "code", reply) == elsewhere


def test_a_user_who_is_denied_a_call_by_hash_is_refused_at_every_shard(make_cluster):
    cluster = make_cluster(replicas=0)
    gateway = cluster.add_gateway()
    for denied, allowed in itertools.permutations(["evalsha", "evalsha_ro"]):
        for node in cluster.nodes:
            assert node.call("ACL", "SETUSER", denied, "on", ">t", "~*", "+@all", f"-{denied}") == "OK"
        body = f"return '{denied}'"
        sha = hashlib.sha1(body.encode()).hexdigest()
        with gateway.connect() as client:
            assert client.call("AUTH", denied, "t") == "OK"
            assert client.call("EVAL", body, 1, cluster.key(0)) == denied
            for key in map(cluster.key, range(3)):
                assert "NOPERM" in str(client.call(denied, sha, 1, key))
                assert client.pipeline([("MULTI",), (denied, sha, 1, key), ("EXEC",)])[-1].code == "EXECABORT"
                assert client.call(allowed, sha, 1, key) == denied


def test_a_pipelined_evalsha_does_not_depend_on_its_eval(make_cluster):
    cluster = make_cluster(shards=1, replicas=0)
    with cluster.add_gateway().connect() as client:
        large = ("SET", "a", "x" * 5_000_000)
        assert client.pipeline([large, ("EVAL", ADD, 1, "{a}n"), ("EVALSHA", SHA, 1, "b")]) == ["OK", 1, 1]


def test_a_script_that_was_loaded_while_a_shard_was_down_runs_there_later(make_cluster):
    cluster = make_cluster(replicas=0)
    gateway, node, key = cluster.add_gateway(hold_time=1), cluster.primary(1), cluster.key(1)
    other = hashlib.sha1(b"return 8").hexdigest()
    assert cluster.primary(0).call("SCRIPT", "LOAD", "return 8") == other
    assert cluster.primary(2).call("SCRIPT", "LOAD", "return 8") == other
    cluster.stop([node])
    with gateway.connect() as client:
        sha = client.call("SCRIPT", "LOAD", "return 7")
        assert client.call("SCRIPT", "EXISTS", sha, other) == [1, 0]
        node.start()
        wait_until(lambda: client.call("SET", key, 1) == "OK", "the shard to be back")
        assert client.pipeline([("MULTI",), ("EVALSHA", sha, 1, key), ("EXEC",)])[-1] == [7]


def test_a_script_that_a_replica_has_loaded_is_stored(make_cluster):
    cluster = make_cluster(shards=1)
    primary, replica, _ = cluster.copies()
    assert replica.call("SCRIPT", "LOAD", ADD) == SHA and primary.call("SCRIPT", "EXISTS", SHA) == [1]


def test_a_refused_eval_does_not_spoil_evalsha(make_cluster, folder):
    (folder / "acl").write_text("user trips on >t ~* +@all -eval\n")
    cluster = make_cluster(replicas=0, acl_file=folder / "acl", env={"QUORATE_PASSWORD": "secret"})
    gateway, key = cluster.add_gateway(), cluster.key(1)
    assert gateway.call("SCRIPT", "LOAD", ADD) == SHA
    with gateway.connect() as client:
        assert client.call("AUTH", "trips", "t") == "OK" and client.call("EVAL", ADD, 1, key).code == "NOPERM"
        assert client.call("EVALSHA", SHA, 1, key) == 1
        assert client.pipeline([("MULTI",), ("EVAL", ADD, 1, key), ("EXEC",)])[-1].code == "EXECABORT"
        assert charge(client, key) == [2, 1]


def test_only_a_refusal_of_eval_itself_stops_a_script_from_spreading(make_cluster, folder):
    (folder / "acl").write_text("user trips on >t ~* +@all -incrby\nuser few on >t ~*:ok +@all\n")
    cluster = make_cluster(replicas=0, acl_file=folder / "acl", env={"QUORATE_PASSWORD": "secret"})
    first, second, third = (f"{{{cluster.key(shard)}}}:ok" for shard in range(3))
    with cluster.add_gateway().connect() as client:
        assert client.call("AUTH", "trips", "t") == "OK" and client.call("EVAL", ADD, 1, first) == 1
        for spoiler in ("EVALSHA", "0" * 40, 1, first), ("INCRBY", first, 1):
            replies = client.pipeline([("MULTI",), ("EVALSHA", SHA, 1, first), spoiler, ("EXEC",)])
            assert replies[-1].code == "EXECABORT"
        assert client.call("EVALSHA", SHA, 1, second) == 1
        assert client.call("AUTH", "few", "t") == "OK" and client.call("EVAL", ADD, 1, first) == 2
        assert client.call("EVALSHA", SHA, 1, "forbidden").code == "NOPERM"
        assert client.call("EVALSHA", SHA, 1, third) == 1


def test_a_flush_that_the_primary_has_not_answered_is_in_doubt(make_cluster):
    cluster = make_cluster(shards=1, node_timeout="60s")
    primary, replica, _ = cluster.copies()
    assert replica.call("SCRIPT", "LOAD", ADD) == SHA
    primary.pause()
    with replica.connect() as client:
        flush, after = client.pipeline([("SCRIPT", "FLUSH"), ("PING",)])
        assert (flush.code, after) == ("INDOUBT", "PONG")
    primary.resume()


def test_a_flush_whose_link_to_the_primary_breaks_is_in_doubt(make_cluster):
    cluster = make_cluster(shards=1, node_timeout="60s", hold_time="20s")
    primary, replica, _ = cluster.copies()
    assert replica.call("SCRIPT", "FLUSH") == "OK"
    primary.pause()
    with replica.connect() as client:
        forwarded = replica.info()["reads_forwarded"]
        client.send(("SCRIPT", "FLUSH"))
        wait_until(lambda: replica.info()["reads_forwarded"] != forwarded, "the flush to leave")
        primary.kill()
        assert client.read()[:8] == "INDOUBT "


@pytest.mark.slow
def test_a_script_flush_holds_while_slots_move(cluster):
    def change():
        for shards in (2, 3) * 5:
            cluster.run("reshard", cluster.address, "--shards", shards, "--yes")

    with cluster.add_gateway().connect() as client, ThreadPoolExecutor() as pool:
        changing, rounds = pool.submit(change), itertools.count()
        while not changing.done():
            sha = client.call("SCRIPT", "LOAD", f"return {next(rounds)}")
            assert client.call("SCRIPT", "FLUSH") == "OK"
            replies = client.pipeline(("EVALSHA", sha, 1, n) for n in range(20))
            assert {str(reply)[:8] for reply in replies} == {"NOSCRIPT"}
        changing.result()


def test_a_full_shard_keeps_no_script_from_the_others(make_cluster):
    cluster = make_cluster(replicas=0, maxmemory="30mb")
    full, other = cluster.key(0), cluster.key(1)
    with cluster.add_gateway().connect() as client:
        for i in itertools.count():
            if (refusal := client.call("SET", f"{{{full}}}{i}", "x" * 500_000)) != "OK":
                break
        assert refusal.code == "OOM"
        assert client.call("SCRIPT", "LOAD", ADD) == SHA and client.call("EVALSHA", SHA, 1, other) == 1
        release = "return redis.call('exists', KEYS[1])"
        assert client.call("EVAL", release, 1, full) == 0
        by_hash = ("EVALSHA", hashlib.sha1(release.encode()).hexdigest(), 1, full)
        assert [client.call(*by_hash) for _ in range(3)] == [0, 0, 0]


@pytest.fixture
def network():
    with private_network():
        yield


def test_an_eval_that_follows_its_slot_is_not_taken_for_one_at_the_source(network, make_cluster):
    cluster = make_cluster(shards=1, replicas=0, spares=1)
    gateway, source = cluster.add_gateway(hold_time=60, doubt_time=60), cluster.primary()
    moved = key_in(source.admin("RESHARD", shards=2)["moves"][0]["slots"])
    with gateway.connect(60) as client:
        assert client.call("GET", moved) is None
        drop_packets(f"tcp dport {source.port} ip length > 1000 ip length < 3000")
        client.send(("EVAL", ADD, 1, moved, "x" * 1500))
        cluster.run("reshard", cluster.address, "--shards", 2, "--yes")
        subprocess.run(["nft", "flush", "ruleset"], check=True)
        assert client.read() == 1
        assert client.call("EVALSHA", SHA, 1, cluster.key(0)) == 1


def split_the_first_shard(cluster):
    """Gives a key of the new shard. The second shard's slots for it may have to wait for the load."""
    first = cluster.primary(0)
    moves = first.admin("RESHARD", shards=3, confirm=True, force=True)["moves"]
    wait_until(lambda: first.admin("STATUS")["shards"][0]["slot_count"] <= 5462, "the first shard's moves")
    return key_in(moves[0]["slots"])


def test_a_function_reaches_a_shard_that_is_made_from_one_that_has_yet_to_load_it(network, make_cluster):
    cluster = make_cluster(shards=2, replicas=0, spares=1)
    gateway, first, second = (
        cluster.add_gateway(hold_time=60, doubt_time=60),
        cluster.primary(0),
        cluster.primary(1),
    )
    (spare,) = (node for node in cluster.nodes if node not in (first, second))
    keys = [key_in([[0, 99]]), key_in([[8192, 8291]])]
    code = "#!lua name=lib\nredis.register_function('f', function() return {} end) --" + "x" * 1500
    with gateway.connect(60) as client:
        assert client.call("FUNCTION", "LOAD", code.format(1)) == "lib"
        # A gateway that tries again amid the moves would otherwise bring the load to the new shard.
        drop_packets(*(f"tcp dport {node.port} ip length > 1000" for node in (first, spare)))
        client.send(("FUNCTION", "LOAD", "REPLACE", code.format(2)))
        wait_until(lambda: second.call("FCALL", "f", 1, keys[1]) == 2, "the load at the second shard")
        keys.append(split_the_first_shard(cluster))
        assert first.call("FCALL", "f", 1, keys[0]) == spare.call("FCALL", "f", 1, keys[2]) == 1
        subprocess.run(["nft", "flush", "ruleset"], check=True)
        assert client.read() == "lib"
        assert [client.call("FCALL", "f", 1, key) for key in keys] == [2, 2, 2]


def test_a_function_reaches_a_new_shard_of_which_the_gateway_has_not_heard(network, make_cluster):
    cluster = make_cluster(shards=2, replicas=0, spares=1)
    gateway, first = cluster.add_gateway(), cluster.primary(0)
    keys = [key_in([[0, 99]]), key_in([[8192, 8291]])]
    code = "#!lua name=lib\nredis.register_function('f', function() return {} end) --" + "x" * 1500
    with gateway.connect(60) as client:
        assert client.call("FUNCTION", "LOAD", code.format(1)) == "lib"
        drop_packets(f"tcp dport {first.port} ip length > 1000")
        client.send(("FUNCTION", "LOAD", "REPLACE", code.format(2)))
        wait_until(lambda: gateway.call("FCALL", "f", 1, keys[1]) == 2, "the load at the second shard")
        gateway.pause()
        pushes = [f"tcp sport {node.port} @ih,0,8 {ord('>')}" for node in cluster.nodes if node is not first]
        drop_packets(*pushes)
        keys.append(split_the_first_shard(cluster))
        subprocess.run(["nft", "flush", "ruleset"], check=True)
        drop_packets(*pushes)
        wait_until(
            lambda: "rejected_calls=0" not in first.info("commandstats")["cmdstat_function|load"],
            "the first shard to get the load, and to refuse it for the slots that have left",
        )
        gateway.resume()
        time.sleep(0.5)
        subprocess.run(["nft", "flush", "ruleset"], check=True)
        assert client.read() == "lib"
        assert [client.call("FCALL", "f", 1, key) for key in keys] == [2, 2, 2]


def test_a_shard_that_has_lost_a_script_does_not_speak_for_the_others(make_cluster):
    cluster = make_cluster(replicas=0)
    operator = cluster.add_gateway()
    with cluster.add_gateway().connect() as client:
        for n, (first, second, third) in enumerate(itertools.permutations(map(cluster.key, range(3)))):
            body = f"return {n}"
            assert client.call("EVAL", body, 1, first) == n and operator.call("SCRIPT", "FLUSH") == "OK"
            assert client.call("EVAL", body, 1, second) == n
            assert client.call("EVALSHA", hashlib.sha1(body.encode()).hexdigest(), 1, third) == n


def test_a_flush_holds_for_a_user_who_may_not_ask_about_scripts(make_cluster):
    cluster = make_cluster(replicas=0)
    for node in cluster.nodes:
        assert node.call("ACL", "SETUSER", "app", "on", ">secret", "~*", "+@all", "-script") == "OK"
    with cluster.add_gateway().connect() as client:
        assert client.call("AUTH", "app", "secret") == "OK"
        assert client.call("EVAL", ADD, 1, cluster.key(0)) == 1
        assert client.call("EVALSHA", SHA, 1, cluster.key(1)) == 1
        assert cluster.add_gateway().call("SCRIPT", "FLUSH") == "OK"
        assert "NOSCRIPT" in str(client.call("EVALSHA", SHA, 1, cluster.key(2)))
        assert client.call("SCRIPT", "EXISTS", SHA).code == "NOPERM"


def sha_of(body):
    return hashlib.sha1(body.encode()).hexdigest()


@pytest.mark.parametrize("fault", ["pause", "kill"])
def test_a_flushed_script_does_not_run_while_the_shard_that_had_it_is_away(make_cluster, fault):
    cluster = make_cluster(replicas=0)
    first, second, holder = cluster.key(0), cluster.key(1), cluster.primary(0)
    with cluster.add_gateway().connect(60) as client:
        assert client.call("EVAL", ADD, 1, first) == 1
        assert cluster.add_gateway().call("SCRIPT", "FLUSH") == "OK"
        getattr(holder, fault)()
        assert "NOSCRIPT" in str(client.call("EVALSHA", SHA, 1, second))
        assert "NOSCRIPT" in str(charge(client, second))
    if fault == "pause":
        holder.resume()


def test_a_script_reaches_another_shard_while_its_own_fails_over(make_cluster):
    cluster = make_cluster(shards=2)
    first, second, holder = cluster.key(0), cluster.key(1), cluster.primary(0)
    with cluster.add_gateway(hold_time=60).connect(60) as client:
        assert client.call("EVAL", ADD, 1, first) == 1
        holder.kill()
        assert client.call("EVALSHA", SHA, 1, second) == 1


def test_an_eval_after_a_flush_elsewhere_brings_the_script_back_to_every_shard(make_cluster):
    cluster = make_cluster(replicas=0)
    first, second, third = map(cluster.key, range(3))
    with cluster.add_gateway().connect() as client:
        assert client.call("EVAL", ADD, 1, first) == client.call("EVAL", ADD, 1, third) == 1
        assert cluster.add_gateway().call("SCRIPT", "FLUSH") == "OK"
        assert client.call("EVAL", ADD, 1, second) == 1
        assert client.call("EVALSHA", SHA, 1, first) == 2 and charge(client, third) == [2, 1]


def test_a_queued_call_by_hash_needs_its_own_right_and_no_other(make_cluster):
    cluster = make_cluster(replicas=0)
    body, key = "return 7", cluster.key(1)
    by_hash = ("EVALSHA", sha_of(body), 0)
    cluster.run("user", cluster.address, "trips", "on nopass ~* +@all -evalsha")
    with cluster.add_gateway().connect() as client:
        assert client.call("AUTH", "trips", "any") == "OK"
        assert "EXECABORT" in client.pipeline([("MULTI",), ("EVAL", body, 0), by_hash, ("EXEC",)])[-1]
        assert client.call("EVAL", body, 0) == 7 and client.call("SCRIPT", "LOAD", body) == sha_of(body)
        cluster.run("user", cluster.address, "trips", "+evalsha -eval")
        assert client.pipeline([("MULTI",), ("EXISTS", key), by_hash, ("EXEC",)])[-1] == [0, 7]


def test_a_script_outlasts_more_others_than_a_gateway_keeps(make_cluster):
    cluster = make_cluster(shards=2, replicas=0)
    first, second = cluster.key(0), cluster.key(1)
    bodies = ["return 0"] + [f"return {n} --" + "x" * 400_000 for n in range(1, 45)]
    with cluster.add_gateway().connect() as client:
        assert [client.call("EVAL", body, 1, first) for body in bodies] == list(range(45))
        assert [client.call("EVALSHA", sha_of(body), 1, second) for body in bodies[:3]] == [0, 1, 2]


def test_a_script_is_loaded_beside_a_shard_that_has_no_room_for_it(make_cluster):
    cluster = make_cluster(shards=2, replicas=0, maxmemory="30mb")
    full, other = cluster.key(0), cluster.key(1)
    with cluster.add_gateway().connect() as client:
        for body in (f"return {n} --" + "x" * 500_000 for n in range(9)):
            assert client.call("SCRIPT", "LOAD", body) == sha_of(body)
        assert any(client.call("SET", f"{{{full}}}{n}", "x" * 500_000) != "OK" for n in range(200))
        assert cluster.primary(0).call("SCRIPT", "LOAD", "return 7").code == "OOM"
        sha = client.call("SCRIPT", "LOAD", "return 7")
        assert sha == sha_of("return 7") and client.call("SCRIPT", "EXISTS", sha) == [1]
        assert [client.call("EVALSHA", sha, 1, key) for key in (other, full) * 3] == [7] * 6


def test_a_pipeline_of_calls_brings_its_script_once_and_asks_nothing(make_cluster):
    cluster, body = make_cluster(shards=2, replicas=0), ADD + " --" + "x" * 100_000
    keys = [key_in([[slot, slot]]) for slot in range(9000, 9020)] * 5
    with cluster.add_gateway().connect() as client:
        assert client.call("EVAL", body, 1, cluster.key(0)) == 1
        cluster.primary(0).pause()
        replies = client.pipeline(("EVALSHA", sha_of(body), 1, key) for key in keys)
        assert replies == [count for count in range(1, 6) for _ in range(20)]
    cluster.primary(0).resume()
    assert int(cluster.primary(1).info()["total_net_input_bytes"]) < 5 * len(body)


def test_a_script_in_use_outlasts_a_flood_of_others(make_cluster):
    cluster = make_cluster(shards=2, replicas=0)
    first, second = map(cluster.key, range(2))
    with cluster.add_gateway().connect() as client, cluster.primary(1).connect() as flooder:
        for calls in 2, 20:
            script = f"return {calls}"
            assert client.call("EVAL", script, 1, first) == calls
            assert client.pipeline([("EVALSHA", sha_of(script), 1, second)] * calls) == [calls] * calls
        for batch in range(100):
            flooder.pipeline([("EVAL", f"return {n} -- {batch}", 1, second) for n in range(1000)])
        assert not any(flooder.call("SCRIPT", "EXISTS", *(sha_of(f"return {n} -- 0") for n in range(1000))))
        assert [client.call("EVALSHA", sha_of(f"return {n}"), 1, second) for n in (2, 20)] == [2, 20]


def test_a_script_that_a_new_primary_has_evicted_is_brought_back(make_cluster):
    cluster = make_cluster(shards=2)
    first, second, old = cluster.key(0), cluster.key(1), cluster.primary(1)
    by_hash = ("EVALSHA", sha_of("return 7"), 1, second)
    with cluster.add_gateway(hold_time=60).connect(60) as client:
        assert client.call("EVAL", "return 7", 1, first) == 7 and client.pipeline([by_hash] * 20) == [7] * 20
        old.kill()
        assert client.call("SET", second, 1) == "OK"
        new = wait_until(lambda: (node := cluster.primary(1)) is not old and node, "news of the failover")
        with new.connect(60) as flooder:
            for batch in range(200):
                flooder.pipeline([("EVAL", f"return {n} -- {batch}", 1, second) for n in range(1000)])
                if flooder.call("SCRIPT", "EXISTS", by_hash[1]) == [0]:
                    break
            else:
                pytest.fail("the script was never evicted")
        assert [client.call(*by_hash) for _ in range(2)] == [7, 7]


def test_scripts_that_were_once_in_use_are_evicted_in_the_end(make_cluster):
    scripts = [f"return {n}" for n in range(12_000)]
    with make_cluster(shards=1, replicas=0).primary().connect() as client:
        assert client.call("EVAL", ADD, 1, "k") == 1
        for batch in range(12):
            some = scripts[batch * 1000 : (batch + 1) * 1000]
            client.pipeline(
                [call for each in some for call in [("EVAL", each, 0), ("EVALSHA", sha_of(each), 0)]]
            )
            assert client.call("EVALSHA", SHA, 1, "k") == batch + 2
        assert sum(client.call("SCRIPT", "EXISTS", *map(sha_of, scripts))) <= 4096


def test_a_flush_that_is_denied_costs_nobody_a_script(make_cluster):
    cluster = make_cluster(shards=2, replicas=0)
    cluster.run("user", cluster.address, "guest", "on nopass")
    gateway = cluster.add_gateway()
    with gateway.connect() as client, gateway.connect() as guest:
        assert client.call("EVAL", ADD, 1, cluster.key(0)) == 1
        assert guest.call("AUTH", "guest", "any") == "OK" and guest.call("SCRIPT", "FLUSH").code == "NOPERM"
        assert client.call("EVALSHA", SHA, 1, cluster.key(1)) == 1


def test_a_full_shard_vouches_for_a_script_that_it_has_run(make_cluster):
    cluster = make_cluster(shards=2, replicas=0, maxmemory="30mb")
    full, other = cluster.key(0), cluster.key(1)
    with cluster.add_gateway().connect() as client:
        assert any(client.call("SET", f"{{{full}}}{n}", "x" * 500_000) != "OK" for n in range(200))
        for n in 7, 8:
            assert client.pipeline([("MULTI",), ("EVAL", f"return {n}", 1, full), ("EXEC",)])[-1] == [n]
        assert [client.call("EVALSHA", sha_of("return 7"), 1, key) for key in (full, full, other)] == [7] * 3
        assert client.call("SCRIPT", "FLUSH") == "OK"
        assert client.call("EVALSHA", sha_of("return 8"), 1, other).code == "NOSCRIPT"


def test_a_call_that_was_queued_before_a_flush_brings_no_script_back(make_cluster):
    cluster = make_cluster(shards=2, replicas=0)
    gateway, by_hash = cluster.add_gateway(), ("EVALSHA", SHA, 1, cluster.key(1))
    with gateway.connect() as client:
        assert client.call("EVAL", ADD, 1, cluster.key(0)) == 1
        assert client.pipeline([("MULTI",), by_hash]) == ["OK", "QUEUED"]
        assert gateway.call("SCRIPT", "FLUSH") == "OK"
        assert "NOSCRIPT" in str(client.call("EXEC")) and client.call(*by_hash).code == "NOSCRIPT"


def test_a_flush_before_its_exec_does_not_say_that_a_repeat_never_ran(make_cluster):
    gateway = make_cluster(shards=2, replicas=0).add_gateway()
    charge = ("ONCE", "{r}token", 600_000, "INCRBY", "{r}paid", 250)
    queue = [("MULTI",), charge, ("EVALSHA", sha_of("return 7"), 0)]
    with gateway.connect() as client:
        assert client.call("EVAL", "return 7", 0) == 7
        assert client.pipeline([*queue, ("EXEC",)])[-1] == [250, 7]
        assert client.pipeline(queue) == ["OK", "QUEUED", "QUEUED"]
        assert gateway.call("SCRIPT", "FLUSH") == "OK"
        answer = client.call("EXEC")
        assert answer.code == "INDOUBT" and "NOSCRIPT" in answer
        assert client.call(*queue[-1]).code == "NOSCRIPT" and client.call("GET", "{r}paid") == "250"


def log_in_apart(cluster, client):
    """Another user's requests take other links."""
    cluster.run("user", cluster.address, "operator", "on nopass ~* +@all")
    assert client.call("AUTH", "operator", "any") == "OK"
    assert [client.call("GET", cluster.key(shard)) for shard in range(2)] == [None, None]


def test_a_shard_that_a_flush_has_yet_to_reach_does_not_vouch_for_a_script(network, make_cluster):
    cluster = make_cluster(shards=2, replicas=0)
    gateway, by_hash = cluster.add_gateway(hold_time=60, doubt_time=60), ("EVALSHA", SHA, 1, cluster.key(1))
    late, early = cluster.primary(0), cluster.primary(1)
    with gateway.connect(60) as client, gateway.connect(60) as operator:
        log_in_apart(cluster, operator)
        assert client.call("EVAL", ADD, 1, cluster.key(0)) == 1
        marker = early.call("SCRIPT", "LOAD", "return 7")
        drop_packets(f"tcp dport {late.port} @ih,0,16 0x{b'*7'.hex()}")  # The expectation of the second pass.
        operator.send(("SCRIPT", "FLUSH"))
        wait_until(lambda: early.call("SCRIPT", "EXISTS", marker) == [0], "the flush at one shard")
        assert late.call("SCRIPT", "EXISTS", SHA) == [1] and client.call(*by_hash).code == "NOSCRIPT"
        subprocess.run(["nft", "flush", "ruleset"], check=True)
        assert operator.read() == "OK" and client.call(*by_hash).code == "NOSCRIPT"


@pytest.mark.parametrize("queued", [False, True])
@pytest.mark.parametrize("flusher", ["the same gateway", "another gateway", "a cluster client"])
def test_a_call_that_carries_its_script_does_not_undo_a_flush(network, make_cluster, queued, flusher):
    cluster, body = make_cluster(shards=2, replicas=0), ADD + " --" + "x" * 1500
    gateway, by_hash = cluster.add_gateway(doubt_time=60), ("EVALSHA", sha_of(body), 1, cluster.key(1))
    other = gateway if flusher == "the same gateway" else cluster.add_gateway()
    with gateway.connect(60) as client, other.connect(60) as operator:
        log_in_apart(cluster, operator)
        assert client.call("EVAL", body, 1, cluster.key(0)) == 1
        held = f"tcp dport {cluster.primary(1).port} ip length > 1000"
        drop_packets(held)
        sent = count_packets(held)
        if queued:
            assert client.pipeline([("MULTI",), by_hash]) == ["OK", "QUEUED"]
        client.send(("EXEC",) if queued else by_hash)
        wait_until(sent, "the script to leave")
        for server in cluster.nodes if flusher == "a cluster client" else [operator]:
            assert server.call("SCRIPT", "FLUSH") == "OK"
        subprocess.run(["nft", "flush", "ruleset"], check=True)
        assert "NOSCRIPT" in client.read() and client.call(*by_hash).code == "NOSCRIPT"
        assert client.call("GET", cluster.key(1)) is None


def test_a_flush_that_fails_only_delays_a_call(make_cluster):
    cluster = make_cluster(shards=2, replicas=0)
    gateway = cluster.add_gateway(hold_time=60)
    with gateway.connect(60) as client, gateway.connect(60) as operator, ThreadPoolExecutor() as pool:
        for n in range(20):
            assert client.call("EVAL", f"return {n}", 1, cluster.key(0)) == n
            flushes = pool.submit(operator.pipeline, [("SCRIPT", "FLUSH", "NEVER")] * 20)
            assert client.call("EVALSHA", sha_of(f"return {n}"), 1, cluster.key(1)) == n
            assert {reply.code for reply in flushes.result()} == {"ERR"}


@pytest.mark.slow
def test_a_script_that_is_in_use_stays_flushed_while_slots_move(make_cluster):
    cluster = make_cluster(shards=4)
    gateway = cluster.add_gateway()

    def change():
        for shards in (3, 4) * 2:
            cluster.run("reshard", cluster.address, "--shards", shards, "--yes")

    def keep_calling(sha, key, stop):
        with gateway.connect(60) as caller:
            while not stop.is_set():
                caller.call("EVALSHA", sha, 1, key)

    with gateway.connect(60) as client, ThreadPoolExecutor(9) as pool:
        changing, rounds, flushes = pool.submit(change), itertools.count(), 0
        while not changing.done():
            n, stop = next(rounds), threading.Event()
            sha = sha_of(f"return {n}")
            assert client.call("EVAL", f"return {n}", 1, "a") == n
            callers = [pool.submit(keep_calling, sha, key, stop) for key in "abcdefgh"]
            try:
                time.sleep(0.02)
                flushed = client.call("SCRIPT", "FLUSH") == "OK"
                time.sleep(0.01)
            finally:
                stop.set()
            for caller in callers:
                caller.result()
            flushes += flushed
            assert not flushed or n not in [client.call("EVALSHA", sha, 1, key) for key in "abcdefgh"]
        changing.result()
    assert flushes > 0
