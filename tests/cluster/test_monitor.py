"""MONITOR at a node, `quorate monitor` for a cluster, and a gateway's count of keys."""

import re
import subprocess

import pytest
import redis
from harness import QUORATE, wait_until

SECRET = "hunter2-of-billing"
END = '"ECHO" "end"'


@pytest.fixture
def node(make_cluster):
    return make_cluster(shards=1, replicas=0, subscriber_backlog="1mb").primary()


def watch(node, *options, user=None):
    watcher = node.connect()
    assert user is None or watcher.call("AUTH", user, SECRET) == "OK"
    assert watcher.call("MONITOR", *options) == "OK"
    return watcher


def lines_before(watcher, last):
    """Each is a sender and a command."""
    lines = []
    while (line := re.fullmatch(r"\d{10}\.\d{6} \[0 (\S+)\] (.*)", watcher.read()).groups())[1] != last:
        lines.append(line)
    return lines


def address_of(client):
    return "{}:{}".format(*client.socket.getsockname())


def watchers(node):
    return node.call("CLIENT", "LIST").count("flags=O")


def test_a_watcher_sees_each_command_once_and_no_secret(node):
    with watch(node) as watcher, node.connect() as client:
        script = "return redis.call('get', KEYS[1])"
        client.pipeline(
            [
                ("SET", "k", b'a "b"\\\r\n\t\a\b\0\xff'),
                ("MULTI",),
                ("INCR", "n"),
                ("EXEC",),
                ("SET", "k", "x" * 1030),
                ("EVAL", script, 1, "k"),
                ("BLPOP", "list", 0.01),
                ("ONCE", "{n}token", 60000, "INCR", "n"),
                ("ONCE", "{n}token", 60000, "INCR", "n"),
                ("ONCE", "other", 60000, "AUTH", SECRET),
                ("ACL", "SETUSER", "billing", "on", f">{SECRET}", "+@all"),
                ("CONFIG", "SET", "requirepass", SECRET),
                ("NOSUCH", SECRET),
                ("AUTH", "billing", SECRET),
                ("HELLO", 2, "AUTH", "billing", SECRET),
                ("ECHO", "end"),
            ]
        )
        own = address_of(client)
        assert lines_before(watcher, END) == [
            (own, r'"SET" "k" "a \"b\"\\\r\n\t\a\b\x00\xff"'),
            (own, '"MULTI"'),
            (own, '"INCR" "n"'),
            (own, '"EXEC"'),
            (own, f'"SET" "k" "{"x" * 1024}... (6 more bytes)"'),
            (own, f'"EVAL" "{script}" "1" "k"'),
            ("lua", '"get" "k"'),
            (own, '"BLPOP" "list" "0.01"'),
            (own, '"ONCE" "{n}token" "60000"'),
            (own, '"INCR" "n"'),
            (own, '"ONCE" "{n}token" "60000"'),
            (own, '"ONCE" "other" "60000"'),
            (own, '"AUTH"' + ' "(redacted)"' * 2),
            (own, '"HELLO"' + ' "(redacted)"' * 4),
        ]
        assert watcher.call("RESET") == "RESET"
        assert client.call("PING") == "PONG" and watcher.call("ECHO", "alone") == "alone"
        assert watcher.call("MONITOR", "MATCH").code == "ERR"

    with redis.Redis(port=node.port, socket_timeout=30).monitor() as stock:
        node.call("GET", "a key")
        assert stock.next_command()["command"] == "GET a key"


def test_a_watcher_sees_only_what_its_rights_and_its_pattern_allow(node):
    for user, rules in ("app", "~* +@all -@admin"), ("operator", "+@admin"):
        assert node.call("ACL", "SETUSER", user, "on", f">{SECRET}", *rules.split()) == "OK"
    with node.connect() as client:
        assert client.pipeline([("AUTH", "app", SECRET), ("MONITOR",)])[1].code == "NOPERM"
    with (
        watch(node, user="operator") as operator,
        watch(node, "MATCH", "fare:*", user="operator") as guesser,
        watch(node, "MATCH", "fare:*") as watcher,
    ):
        for command in ("SET", "trip", "fare:0"), ("SET", "fare:1", 1), ("PUBLISH", "fare:news", 2):
            node.call(*command)
        node.call("DEL", "fare:1")
        assert [command for _, command in lines_before(watcher, '"DEL" "fare:1"')] == [
            '"SET" "fare:1" "1"',
            '"PUBLISH" "fare:news" "2"',
        ]
        seen = str(lines_before(operator, '"DEL" "(redacted)"'))
        assert seen.count('"SET"') == 2 and "fare" not in seen
        assert guesser.call("RESET") == "RESET"

        assert node.call("ACL", "SETUSER", "operator", "-monitor") == "OK"
        node.call("GET", "trip")
        with pytest.raises(ConnectionError):
            operator.read()


def test_a_watcher_that_does_not_read_is_closed(node):
    with watch(node), node.connect() as client:
        assert watchers(node) == 1

        def closed():
            assert client.pipeline([("EXISTS", *[bytes(1024)] * 100)] * 4) == [0] * 4
            return watchers(node) == 0

        wait_until(closed, "the watcher to be closed")


def test_the_tool_follows_a_failover_and_a_new_node(make_cluster, folder):
    cluster = make_cluster(shards=1)
    gateway, old, output = cluster.add_gateway(), cluster.primary(), folder / "monitor"
    assert "256 bytes" in cluster.run("monitor", old.address, "--match", "x" * 300, check=False).stderr
    with output.open("w") as file:
        tool = subprocess.Popen([QUORATE, "monitor", old.address, "--match", "fare:*"], stdout=file)
    try:
        wait_until(lambda: all(map(watchers, cluster.nodes)), "every node to be watched")
        with gateway.connect() as client:

            def expect_line(node, key):
                line = rf'^{node.address} \S+ \[0 {address_of(client)}\] "SORT_RO" "{key}"$'

                def shown():
                    client.pipeline([("GET", "trip"), ("SORT_RO", key)])
                    return re.search(line, output.read_text(), re.MULTILINE)

                wait_until(shown, "the line")

            expect_line(old, "fare:1")
            old.kill()
            expect_line(cluster.wait_for_heir(0, old), "fare:2")
        old.start()
        new = cluster.add_node()
        wait_until(lambda: watchers(old) and watchers(new), "both to be watched")
        assert tool.poll() is None and "trip" not in output.read_text()
    finally:
        tool.kill()
        tool.wait()


def test_the_tool_ends_when_its_output_is_closed(node):
    with subprocess.Popen([QUORATE, "monitor", node.address], stdout=subprocess.PIPE) as tool:
        tool.stdout.close()
        try:
            wait_until(lambda: node.call("PING") and tool.poll() == 1, "the tool to end")
        finally:
            tool.kill()


def test_a_gateway_counts_the_keys_of_every_shard_though_one_is_down(make_cluster):
    cluster = make_cluster(shards=3, replicas=0)
    gateway = cluster.add_gateway()
    for shard in range(3):
        assert cluster.call("SET", cluster.key(shard), 1) == "OK"
        assert cluster.call("SET", cluster.key(shard, "hold"), 1, "EX", 3600) == "OK"
    whole = {"db0": "keys=6,expires=3,avg_ttl=0"}
    wait_until(lambda: gateway.info("keyspace") == whole, "every shard to be counted")
    assert gateway.info("default")["db0"] == whole["db0"] and "db0" not in gateway.info("server")

    home = gateway.info("server")["process_id"]
    away = next(node for node in cluster.nodes if str(node.pid) != home)
    for fault in away.pause, away.kill:
        fault()
        wait_until(lambda: gateway.info("keyspace") == whole | {"silent_shards": "1"}, "the last count")
