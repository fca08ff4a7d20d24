"""A stock client that scans or flushes every primary reaches every shard, or gets an error."""

import contextlib
import subprocess
from pathlib import Path

import pytest
from application import COMMANDS, PROGRAMS, Writer
from harness import wait_until
from redis import Redis
from redis.cluster import RedisCluster
from redis.exceptions import RedisClusterException, RedisError

FAILURE = (RedisError, RedisClusterException)
LIBRARY = "#!lua name=fares\nredis.register_function('one', function() return 1 end)"


def lose_a_shard(make_cluster, replicas):
    """Gives the cluster, a key in each of its five shards, and the nodes of shard 1, which are dead."""
    cluster = make_cluster(shards=5, replicas=replicas)
    keys = [cluster.key(shard) for shard in range(5)]
    for key in keys:
        assert cluster.call("SET", key, 1) == "OK"
    lost = cluster.copies(1)
    for node in lost:
        node.pause()
    cluster.kill(lost)
    for node in cluster.awake():
        wait_until(
            lambda node=node: not any(each.id in str(node.call("CLUSTER", "SLOTS")) for each in lost),
            "a stand-in",
        )
    return cluster, keys, lost


def bring_back(cluster, lost):
    cluster.start(lost)
    cluster.wait_healthy()
    for node in cluster.nodes:
        wait_until(lambda node=node: lost[0].id in str(node.call("CLUSTER", "SLOTS")), "the shard's return")


@pytest.mark.parametrize(("replicas", "options"), [(0, {}), (2, {}), (2, {"read_from_replicas": True})])
@pytest.mark.filterwarnings("ignore::DeprecationWarning")
def test_redis_py_does_not_pass_over_a_shard(make_cluster, replicas, options):
    cluster, keys, lost = lose_a_shard(make_cluster, replicas)
    with contextlib.ExitStack() as stack:
        client, scanner, counter, flusher = (
            stack.enter_context(RedisCluster(node.host, node.port, decode_responses=True, **options))
            for node in cluster.awake()[:4]
        )
        with pytest.raises(FAILURE):
            list(client.scan_iter())
        with pytest.raises(FAILURE):
            client.keys(target_nodes=client.PRIMARIES)
        with pytest.raises(FAILURE):
            client.dbsize(target_nodes=client.PRIMARIES)
        with pytest.raises(FAILURE):
            client.function_load(LIBRARY, replace=True)
        with pytest.raises(FAILURE):
            list(client.scan_iter(match=keys[1]))
        assert list(client.scan_iter(match=keys[0])) == [keys[0]]
        assert [client.get(key) for key in keys if key != keys[1]] == ["1"] * 4
        assert client.register_script("return redis.call('GET', KEYS[1])")([keys[2]]) == "1"

        # These three still have the map from the outage.
        bring_back(cluster, lost)
        with contextlib.suppress(*FAILURE):
            assert set(scanner.scan_iter()) == set(keys)
        with contextlib.suppress(*FAILURE):
            assert counter.dbsize(target_nodes=counter.PRIMARIES) == 5
        assert set(scanner.scan_iter()) == set(keys)
        with RedisCluster(lost[0].host, lost[0].port, decode_responses=True, **options) as fresh:
            assert set(fresh.scan_iter()) == set(keys)
        with contextlib.suppress(*FAILURE):
            flusher.flushall()
            assert cluster.call("EXISTS", keys[1]) == 0


def test_only_the_stand_ins_port_refuses_scans_and_says_why(make_cluster):
    cluster, keys, lost = lose_a_shard(make_cluster, 0)
    for shard in (0, 2, 3, 4):
        assert cluster.primary(shard).call("SCAN", 0, "COUNT", 100_000) == ["0", [keys[shard]]]
    ports = {node.port for node in cluster.nodes}
    listed = [entry[2] for entry in cluster.awake()[0].call("CLUSTER", "SLOTS")]
    host, port = next(entry[:2] for entry in listed if entry[1] not in ports)
    with Redis(host, port, single_connection_client=True, retry=None) as client:
        with pytest.raises(RedisError, match="stands in for a shard that is down"):
            client.scan(match=keys[1])
        with pytest.raises(RedisError, match="shard 1"):
            client.get(keys[1])
        bring_back(cluster, lost)
        with pytest.raises(RedisError, match="a shard that (is down|is back)"):
            client.scan()


def test_redis_py_cannot_flush_while_a_shard_is_down(make_cluster):
    cluster, _, _ = lose_a_shard(make_cluster, 0)
    node = cluster.awake()[0]
    with RedisCluster(node.host, node.port) as client, pytest.raises(FAILURE):
        client.flushall()


@pytest.mark.parametrize("library", ["ioredis", "node-redis", "glide"])
def test_a_javascript_client_does_not_pass_over_a_shard(make_cluster, library):
    cluster, keys, lost = lose_a_shard(make_cluster, 0)
    command = ["node", Path(__file__).with_name("scanners.js"), library, str(cluster.awake()[-1].port)]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as program:

        def order(word):
            print(word, file=program.stdin, flush=True)
            line = program.stdout.readline().strip()
            print(word, line)
            return "error" if line.startswith("error") else line

        assert program.stdout.readline() == "connected\n"
        assert order("scan") == "error"
        bring_back(cluster, lost)
        assert order("scan") in ("error", "ok 5")
        assert order("flush") == "error" or cluster.call("EXISTS", keys[1]) == 0


def test_every_client_starts_and_writes_while_a_shard_is_down(make_cluster):
    cluster, _, _ = lose_a_shard(make_cluster, 0)
    ports = [node.port for node in cluster.awake()]
    with contextlib.ExitStack() as cleanup:
        writers = [
            cleanup.enter_context(
                contextlib.closing(Writer(client, "default", cluster.key(0, client), ports))
            )
            for client in COMMANDS
        ]
        wait_until(lambda: all(writer.wrote_since(0) for writer in writers), writers)


def test_a_stand_in_that_became_a_replica_does_not_forward_scans(make_cluster):
    cluster, keys, _ = lose_a_shard(make_cluster, 2)
    ports = {node.port for node in cluster.nodes}
    listed = [entry[2] for entry in cluster.awake()[0].call("CLUSTER", "SLOTS")]
    host, port, name = next(entry[:3] for entry in listed if entry[1] not in ports)
    shard = next(shard for shard in (0, 2, 3, 4) if cluster.primary(shard).id == name)
    old = cluster.primary(shard)
    assert cluster.replicas(shard)[0].call("CLUSTER", "FAILOVER") == "OK"
    wait_until(lambda: old.call("ROLE")[0] == "slave", "the hand-over")
    with Redis(host, port, single_connection_client=True, retry=None) as client:
        assert client.readonly()
        assert client.get(keys[shard]) == b"1"
        for command in client.scan, client.keys, client.dbsize:
            with pytest.raises(FAILURE):
                command()


def scan_whole(client):
    with contextlib.suppress(*FAILURE):
        return set(client.scan_iter())


def test_a_client_that_only_scans_gets_over_a_hand_over_and_a_resharding(make_cluster):
    cluster = make_cluster(shards=1, spares=3)
    old = cluster.primary()
    keys = {f"trip:{n}" for n in range(50)}
    for key in keys:
        assert cluster.call("SET", key, 1) == "OK"
    with RedisCluster(old.host, old.port, decode_responses=True) as sweeper:
        assert scan_whole(sweeper) == keys
        assert cluster.replicas()[0].call("CLUSTER", "FAILOVER") == "OK"
        cluster.wait_for_heir(0, old)
        assert wait_until(lambda: scan_whole(sweeper), "a scan to end") == keys
        cluster.run("reshard", cluster.address, "--shards", 2, "--yes")
        assert wait_until(lambda: scan_whole(sweeper), "a scan to end") == keys


IDLE_CLIENT = """
import redis, sys
loader, counter = (redis.RedisCluster("127.0.0.1", int(sys.argv[1])) for _ in range(2))
loader.function_load(sys.argv[2])
print(counter.dbsize(target_nodes=counter.PRIMARIES), flush=True)
keys = input().split()
loader.function_load(sys.argv[2].replace("1", "2"), replace=True)
print([loader.fcall("one", 1, key) for key in keys], counter.dbsize(target_nodes=counter.PRIMARIES))
"""


def test_redis_py_7_reaches_a_shard_that_was_added_while_it_was_idle(make_cluster):
    cluster = make_cluster(shards=2, replicas=0, spares=1)
    command = [PROGRAMS / "python", "-c", IDLE_CLIENT, str(cluster.primary().port), LIBRARY]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as program:
        assert program.stdout.readline() == "0\n"
        cluster.run("reshard", cluster.address, "--shards", 3, "--yes")
        keys = [cluster.key(shard) for shard in range(3)]
        for key in keys:
            assert cluster.call("SET", key, 1) == "OK"
        assert program.communicate(" ".join(keys))[0] == "[2, 2, 2] 3\n"


CHANGING_CLIENTS = """
import redis, sys
loader, deleter, restorer = clients = [redis.RedisCluster("127.0.0.1", int(sys.argv[1])) for _ in range(3)]
print([client.ping(target_nodes=client.PRIMARIES) for client in clients], flush=True)
input()
print(loader.function_load(sys.argv[2]) and "done", flush=True)
dump = loader.get_primaries()[0].redis_connection.function_dump()
for change in lambda: deleter.function_delete(sys.argv[3]), lambda: restorer.function_restore(dump):
    input()
    print(change() and "done", flush=True)
"""


def test_redis_py_7_changes_functions_at_every_shard_though_it_starts_over(make_cluster):
    cluster = make_cluster(shards=2, replicas=0, spares=1)
    name = LIBRARY.split()[1].removeprefix("name=")
    command = [PROGRAMS / "python", "-c", CHANGING_CLIENTS, str(cluster.primary().port), LIBRARY, name]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as program:
        assert program.stdout.readline() == "[True, True, True]\n"
        cluster.run("reshard", cluster.address, "--shards", 3, "--yes")
        primaries = [cluster.primary(shard) for shard in range(3)]
        for libraries in 1, 0, 1:
            print(file=program.stdin, flush=True)
            assert program.stdout.readline() == "done\n"
            assert [len(primary.call("FUNCTION", "LIST")) for primary in primaries] == [libraries] * 3
    with primaries[0].connect() as client:
        assert client.pipeline([("FUNCTION", "FLUSH"), ("FUNCTION", "LOAD", LIBRARY)]) == ["OK", name]
        assert "already exists" in str(client.call("FUNCTION", "LOAD", LIBRARY))
        assert client.call("CLIENT", "SETINFO", "lib-name", "redis-py") == "OK"
        assert "already exists" in str(client.call("FUNCTION", "LOAD", LIBRARY.replace("1", "2")))


def test_redis_py_may_repeat_a_change_only_while_another_primary_awaits_it(make_cluster):
    cluster = make_cluster(shards=2, replicas=0, spares=1)
    first, second = cluster.primary(0), cluster.primary(1)
    load, delete = ("FUNCTION", "LOAD", LIBRARY), ("FUNCTION", "DELETE", "fares")
    with contextlib.ExitStack() as stack:

        def connect(node):
            client = stack.enter_context(node.connect())
            assert client.call("CLIENT", "SETINFO", "lib-name", "redis-py") == "OK"
            return client

        older = [connect(second), connect(second)]
        cluster.run("reshard", cluster.address, "--shards", 3, "--yes")
        first.kill()  # Its next run has not seen the growth.
        first.start()
        cluster.wait_healthy()
        wait_until(lambda: first.call("FUNCTION", "FLUSH") == "OK")
        for change, reply, error in (load, "fares", "already exists"), (delete, "OK", "not found"):
            old = older.pop()
            assert connect(first).call(*change) == reply
            assert error in str(connect(first).call(*change))
            assert old.call(*change).code == "CLUSTERDOWN"
            assert connect(first).call(*change) == old.call(*change) == reply
            assert error in str(connect(first).call(*change)) and error in str(old.call(*change))


def test_clients_that_keep_their_first_map_list_every_key_after_reshardings(make_cluster):
    cluster = make_cluster(shards=3, replicas=0, spares=1)
    for n in range(300):
        assert cluster.call("SET", f"trip:{n}", 1) == "OK"
    here = Path(__file__).parent
    scanners = {name: ["node", here / "scanners.js", name] for name in ("ioredis", "node-redis", "glide")}
    listers = {"redis-rb": ["ruby", here / "scanner.rb"], "phpredis": ["php", here / "scanner.php"]}
    with contextlib.ExitStack() as stack:
        first = cluster.primary()
        programs = {
            name: stack.enter_context(
                subprocess.Popen(
                    [*command, str(first.port)], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
                )
            )
            for name, command in (scanners | listers).items()
        }
        python = stack.enter_context(RedisCluster(first.host, first.port))
        assert [program.stdout.readline() for program in programs.values()] == ["connected\n"] * len(programs)

        def order(name, word):
            print(word, file=programs[name].stdin, flush=True)
            return programs[name].stdout.readline().strip()

        # With two shards, one of the first map's primaries has become a spare.
        for shards in (3, 4, 2):
            if shards != 3:
                cluster.run("reshard", cluster.address, "--shards", shards, "--yes")
            said = {(name, "scan"): order(name, "scan") for name in programs}
            assert said == dict.fromkeys(said, "ok 300"), shards
            assert len(set(python.scan_iter())) == 300
            if shards == 3:
                assert [order(name, "keys") for name in listers] == ["ok 300"] * 2
                assert len(python.keys(target_nodes=python.PRIMARIES)) == 300
            elif shards == 4:
                assert order("redis-rb", "keys").startswith("error")
                with pytest.raises(FAILURE, match="use SCAN"):
                    python.keys(target_nodes=python.PRIMARIES)
        # Any error of KEYS is fatal to phpredis, so this comes last.
        for name in listers:
            assert (said := order(name, "keys")) == "ok 300" or not said.startswith("ok")
