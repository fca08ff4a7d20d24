"""The users of the manual's example can do their jobs with a stock client, and no more."""

import re
from pathlib import Path

import pytest
import redis
from harness import Connection, quorate

MANUAL = Path(__file__).parents[2] / "docs" / "security.md"


def test_the_manuals_users_are_kept_apart_and_their_passwords_stay_hidden(make_cluster, folder):
    acl_file = folder / "users.acl"
    acl_file.write_text("\r\n".join(re.findall("^user .*", MANUAL.read_text(), re.MULTILINE)))
    env = {"QUORATE_PASSWORD": "LONG-RANDOM-0"}
    cluster = make_cluster(shards=1, env=env, acl_file=acl_file, slowlog_log_slower_than=0)
    node = cluster.primary()

    app = redis.RedisCluster(node.host, node.port, username="trips", password="LONG-RANDOM-1")
    assert app.execute_command("ONCE", "trip:{7}:token", 9000, "INCR", "trip:{7}") == 1
    assert app.get("fare:7") is None
    with pytest.raises(redis.exceptions.NoPermissionError):
        app.set("fare:7", 1)

    with Connection(node.host, node.port) as connection:
        assert connection.call("GET", "trip:{7}").code == "NOAUTH"
        assert connection.call("AUTH", "trips", "LONG-RANDOM-1") == "OK"
        assert connection.call("QUORATE", "DRAIN", "{}").code == "NOPERM"
        assert connection.call("HELLO", 2, "AUTH", "operator", "LONG-RANDOM-2")
        for command in (["GET", "trip:{7}"], ["QUORATE", "EXPORT"], ["ACL", "SETUSER", "operator", "+@all"]):
            assert connection.call(*command).code == "NOPERM"

        logged = [entry[3] for entry in connection.call("SLOWLOG", "GET", -1)]
        assert ["GET", "(redacted)"] in logged
        assert "fare:7" not in str(logged)
    assert ["GET", "fare:7"] in [entry[3] for entry in node.call("SLOWLOG", "GET", -1)]

    cluster.env = {"QUORATE_USER": "operator", "QUORATE_PASSWORD": "LONG-RANDOM-2"}
    assert node.id[:8] in cluster.run("status", node.address, "--json").stdout

    asked = [["INFO", "everything"], ["CONFIG", "GET", "*"], ["SLOWLOG", "GET", 1000], ["ACL", "LIST"]]
    shown = [node.call(*command) for command in asked]
    assert all(shown)
    assert "LONG-RANDOM" not in f"{shown} {node.log()} {Path(f'/proc/{node.pid}/cmdline').read_text()}"


def test_the_acl_file_is_reloaded_whole_or_not_at_all_and_refusals_are_logged(make_cluster, folder):
    acl_file = folder / "users.acl"
    acl_file.write_text("user app on >one ~app:* +@all -@dangerous\nuser old on >two +ping\n")
    node = make_cluster(shards=1, replicas=0, env={"QUORATE_PASSWORD": "root"}, acl_file=acl_file).primary()
    root = redis.Redis(node.host, node.port, password="root")
    password = root.acl_genpass()
    assert re.fullmatch("[0-9a-f]{64}", password)
    assert password != root.acl_genpass()

    with Connection(node.host, node.port) as app, Connection(node.host, node.port) as old:
        assert app.call("AUTH", "app", "one") == old.call("AUTH", "old", "two") == "OK"
        acl_file.write_text("user app on >one ~* +@all\nuser broken +nonsense\n")
        assert "line 2" in node.call("ACL", "LOAD")
        assert app.call("GET", "other").code == app.call("GET", "other").code == "NOPERM"
        assert "ACL failure" in app.call("EVAL", "redis.call('FLUSHALL')", 0)
        assert app.call("AUTH", "misplaced-password", "x").code == "WRONGPASS"
        assert old.call("PING") == "PONG"

        acl_file.write_text(f"user app on >one ~* +get\nuser auditor on >{password} +acl|log\n")
        assert root.acl_load()
        assert app.call("GET", "other") is None
        with pytest.raises(ConnectionError):
            old.call("PING")

    fields = ["count", "reason", "context", "object", "username"]
    assert [[entry[field] for field in fields] for entry in root.acl_log()] == [
        [1, "auth", "toplevel", "AUTH", "(unknown)"],
        [1, "command", "lua", "flushall", "app"],
        [2, "key", "toplevel", "other", "app"],
    ]
    auditor = redis.Redis(node.host, node.port, username="auditor", password=password)
    assert [entry["object"] for entry in auditor.acl_log() if entry["reason"] == "key"] == ["(redacted)"]
    assert root.acl_log_reset()
    assert root.acl_log() == []


def test_the_manuals_operator_can_create_a_cluster(make_cluster, folder):
    acl_file = folder / "users.acl"
    acl_file.write_text("\n".join(re.findall("^user .*", MANUAL.read_text(), re.MULTILINE)))
    cluster = make_cluster(
        shards=1, start=False, env={"QUORATE_PASSWORD": "LONG-RANDOM-0"}, acl_file=acl_file
    )
    cluster.start()
    env = {"QUORATE_USER": "operator", "QUORATE_PASSWORD": "LONG-RANDOM-2"}
    quorate("create", "--shards", 1, *(node.address for node in cluster.nodes), env=env)
    assert cluster.primary().call("SET", "k", 1) == "OK"


def test_an_acl_file_that_is_empty_for_a_moment_does_not_open_the_node(make_cluster, folder):
    acl_file = folder / "users.acl"
    acl_file.write_text("user default on nopass ~* +@all")
    node = make_cluster(shards=1, replicas=0, acl_file=acl_file).primary()
    with node.connect() as root:
        acl_file.write_text("user root on >root +@all")
        assert root.pipeline([["ACL", "LOAD"], ["AUTH", "root", "root"]]) == ["OK", "OK"]
        acl_file.write_text("")
        assert "defines no user" in root.call("ACL", "LOAD")
    assert node.call("FLUSHALL").code == "NOAUTH"
