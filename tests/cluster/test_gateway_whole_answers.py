"""Through a gateway, an answer about the whole cluster covers every shard, or is an error."""

import contextlib
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import Error, key_slot, wait_until

KEYS = [f"k{n}" for n in range(3000)]


def fill(client):
    assert set(client.pipeline(("SET", key, 1) for key in KEYS)) == {"OK"}


@pytest.mark.slow
def test_counts_leave_out_no_shard_whose_node_is_up_without_its_data(make_cluster):
    cluster = make_cluster(replicas=0)
    gateway, node, key = cluster.add_gateway(hold_time=0.3), cluster.primary(1), cluster.key(1)
    slot = key_slot(key)
    with gateway.connect() as client:
        fill(client)
        assert client.call("SET", key, 1) == "OK" and client.call("DBSIZE") == len(KEYS) + 1
        node.restart(empty=True)
        wait_until(lambda: node.admin("STATUS")["state"] != "unformed", "the node to join")
        for command in [
            ("DBSIZE",),
            ("CLUSTER", "COUNTKEYSINSLOT", slot),
            ("CLUSTER", "GETKEYSINSLOT", slot, 10),
        ] * 2:
            reply = client.call(*command)
            assert isinstance(reply, Error) and reply.code == "TRYAGAIN", (command, reply)


def test_a_primary_that_does_not_lead_yet_counts_and_loads_nothing(make_cluster):
    cluster = make_cluster(shards=1, hold_time=100)
    with cluster.primary().connect() as client:
        fill(client)
    primary = cluster.primary()
    cluster.kill()
    primary.start()
    assert primary.call("DBSIZE").code == "TRYAGAIN"
    assert primary.call("SCRIPT", "LOAD", "return 1").code == "TRYAGAIN"


def test_answers_stay_whole_while_slots_move(make_cluster):
    cluster = make_cluster(shards=1, replicas=0, spares=3)
    with cluster.add_gateway().connect() as client, ThreadPoolExecutor() as pool:
        fill(client)
        for shards in (4, 2):
            moving = pool.submit(cluster.run, "reshard", cluster.address, "--shards", shards, "--yes")
            while not moving.done():
                assert client.pipeline([("DBSIZE",)] * 20) == [len(KEYS)] * 20
                assert len(client.call("KEYS", "k1*")) == 1111
            moving.result()


def test_a_gateway_with_an_old_map_flushes_the_shards_that_it_did_not_know(make_cluster):
    cluster = make_cluster(shards=1, replicas=0, spares=1)
    gateway = cluster.add_gateway()
    with gateway.connect() as client:
        fill(client)
        gateway.pause()
        client.send(("FLUSHALL",))
        cluster.run("reshard", cluster.address, "--shards", 2, "--yes")
        gateway.resume()
        assert client.read() == "OK"
    assert [node.call("DBSIZE") for node in cluster.nodes] == [0, 0]


def test_a_shard_that_has_been_dissolved_is_not_waited_for(make_cluster):
    cluster = make_cluster(shards=2, replicas=0)
    gateway, dissolved = cluster.add_gateway(hold_time=60), cluster.primary(1)
    with gateway.connect() as counter, gateway.connect() as writer:
        fill(writer)
        assert counter.call("DBSIZE") == len(KEYS)
        gateway.pause()
        counter.send(("DBSIZE",))
        writer.send(("WAITAOF", 1, 0, 0))
        cluster.run("reshard", cluster.address, "--shards", 1, "--yes")
        dissolved.kill()
        gateway.resume()
        assert counter.read() == len(KEYS) and writer.read() == [1, 0]


def test_a_script_cannot_take_one_shard_for_the_cluster(make_cluster):
    cluster = make_cluster(replicas=0)
    with cluster.add_gateway().connect() as client:
        fill(client)
        for call in ("'KEYS', '*'", "'DBSIZE'", "'SCAN', 0", "'RANDOMKEY'", "'FLUSHALL'"):
            for keys in ((0,), (1, "k1")):
                assert "only one shard" in client.call("EVAL", f"return redis.call({call})", *keys)
        for command in ("DBSIZE", "FLUSHALL", "READONLY"):
            assert "not allowed in ONCE" in client.call("ONCE", "token", 60000, command)
        assert client.call("DBSIZE") == len(KEYS)
        assert client.call("MSET", "{t}a", 1, "{t}b", 2) == "OK"
        assert client.call("EVAL", "return #redis.call('KEYS', '{t}*')", 1, "{t}a") == 2
        assert client.call("EVAL", "return #redis.call('SCAN', 0, 'MATCH', '{t}*')[2]", 1, "{t}a") == 2
    with make_cluster(shards=1, replicas=0).add_gateway().connect() as client:
        fill(client)
        assert client.call("EVAL", "return redis.call('DBSIZE')", 0) == len(KEYS)


def test_flushes_and_function_loads_reach_every_slot_while_slots_move(make_cluster):
    cluster = make_cluster(shards=1, replicas=0, spares=3)
    keys, loads = KEYS[:100], 0
    with cluster.add_gateway().connect() as client, ThreadPoolExecutor() as pool:
        for shards in (4, 1, 3):
            moving = pool.submit(cluster.run, "reshard", cluster.address, "--shards", shards, "--yes")
            while not moving.done():
                loads += 1
                library = f"#!lua name=l\nredis.register_function('version', function() return {loads} end)"
                assert client.call("FUNCTION", "LOAD", "REPLACE", library) == "l"
                assert set(client.pipeline(("FCALL", "version", 1, key) for key in keys)) == {loads}
                client.pipeline(("SET", key, 1) for key in keys)
                assert client.pipeline([("FLUSHALL",), ("EXISTS", *keys)]) == ["OK", 0]
            moving.result()


@pytest.mark.slow
def test_keys_beside_a_dead_shard_fails_no_read_of_another(make_cluster):
    cluster = make_cluster(shards=5, replicas=0)
    gateway, keys = cluster.add_gateway(hold_time=0.5), [cluster.key(shard) for shard in range(4)]
    cluster.primary(4).kill()
    wait_until(lambda: 'shards{state="down"} 1' in gateway.http("/metrics"), "news of the shard")
    with gateway.connect() as client:
        replies = client.pipeline([*[("KEYS", "*")] * 4, *(("GET", key) for key in keys)])
        assert {reply.code for reply in replies[:4]} == {"TRYAGAIN"} and replies[4:] == [None] * 4


@pytest.mark.slow
def test_a_move_that_is_tried_again_leaves_no_old_function(make_cluster):
    cluster = make_cluster(shards=1, spares=4)
    (source, *replicas), names = cluster.copies(), [f"fare{n}" for n in range(1000)]
    spares = [node for node in cluster.nodes if node not in (source, *replicas)]

    def load(name, version):
        code = f"#!lua name={name}\nredis.register_function('{name}', function() return {version} end)"
        return "FUNCTION", "LOAD", "REPLACE", code

    with contextlib.ExitStack() as stack, ThreadPoolExecutor() as pool:
        client = stack.enter_context(cluster.add_gateway(hold_time=60, doubt_time=60).connect(90))
        links = [stack.enter_context(node.connect()) for node in spares]
        assert client.pipeline(load(name, 1) for name in names) == names
        whole = source.call("QUORATE", "DIGEST")[1]
        growing = pool.submit(cluster.run, "reshard", replicas[0].address, "--shards", 2, "--yes")
        # There are no keys, so the digests agree as soon as the new shard has the libraries.
        while not growing.done() and all(link.call("QUORATE", "DIGEST")[1] != whole for link in links):
            pass
        source.kill()
        replaced = [name for name in names[:200] if client.call(*load(name, 2)) == name]
        growing.result()
        keys = [cluster.key(shard) for shard in range(2)]
        calls = [("FCALL", name, 1, key) for name in replaced for key in keys]
        assert len(replaced) > 100 and set(client.pipeline(calls)) == {2}


def test_info_counts_each_slot_once_or_says_that_it_could_not(make_cluster):
    cluster = make_cluster(shards=2, replicas=0, spares=1)
    with cluster.add_gateway().connect() as client, ThreadPoolExecutor() as pool:

        def is_whole():
            text = client.call("INFO", "KEYSPACE")
            assert "silent_shards" in text or "keys=5000," in text
            return "silent_shards" not in text

        assert set(client.pipeline([("SET", n, n) for n in range(5000)])) == {"OK"}
        for shards in 3, 2:
            moving = pool.submit(cluster.run, "reshard", cluster.address, "--shards", shards, "--yes")
            while not moving.done():
                is_whole()
            moving.result()
            wait_until(is_whole, "a whole count")


def test_a_script_does_not_take_another_shards_slot_for_empty(make_cluster):
    cluster = make_cluster(shards=2, replicas=0)
    own, other = cluster.key(0), cluster.key(1)
    script = ("EVAL", "return redis.call(unpack(ARGV))", 1, own, "CLUSTER")
    with cluster.add_gateway().connect() as client:
        assert client.call("SET", own, 1) == client.call("SET", other, 1) == "OK"
        for verb, rest, answer in ("COUNTKEYSINSLOT", (), 1), ("GETKEYSINSLOT", (5,), [own]):
            assert client.call(*script, verb, key_slot(own), *rest) == answer
            assert "only one shard" in str(client.call(*script, verb, key_slot(other), *rest))
        assert client.call("CLUSTER", "COUNTKEYSINSLOT", key_slot(other)) == 1
