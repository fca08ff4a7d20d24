"""The history and the slow logs say who did what, and the history outlasts a crash."""

import hashlib
import json

import pytest
from harness import Error, wait_until

SECRET = "hunter2-of-billing"


def texts(node, kind):
    return [event["text"] for event in node.admin("EVENTS") if event["kind"] == kind]


def timeline_with(cluster, text, *options):
    """The tool leaves out a node that is slow to answer."""

    def read():
        told = cluster.run("events", cluster.address, *options).stdout
        return text in told and told

    return wait_until(read, f"the timeline to have {text}")


def crash_once_written(node, text):
    file = node.dir / "events"
    wait_until(lambda: file.exists() and text.encode() in file.read_bytes(), "the record")
    node.kill()
    return file


@pytest.mark.parametrize("through_gateway", [False, True])
def test_deeds_and_slow_commands_name_their_sender(make_cluster, through_gateway):
    cluster = make_cluster(shards=1, replicas=0, slowlog_log_slower_than=0, slowlog_max_len=10_000)
    node = cluster.primary()
    assert node.call("ACL", "SETUSER", "billing", "on", f">{SECRET}", "~*", "+@all") == "OK"
    server = cluster.add_gateway() if through_gateway else node
    with server.connect() as client, server.connect() as other:
        for each, name in (client, "pod-7"), (other, "pod-8"):
            assert each.pipeline([("AUTH", "billing", SECRET), ("CLIENT", "SETNAME", name)]) == ["OK", "OK"]
        address = "{}:{}".format(*client.socket.getsockname())
        assert client.call("FLUSHALL", "NOW").code == "ERR"
        assert client.call("FLUSHALL") == "OK" and other.call("FLUSHDB") == "OK"
        assert client.call("CONFIG", "SET", "requirepass", SECRET).code == "ERR"
        assert client.call("CONFIG", "SET", "maxclients", 900) == "OK"
        assert client.call("EVAL", "return 1", 1, "k") == 1
        (entry,) = [each for each in other.call("SLOWLOG", "GET", -1, "WITHUSERS") if each[3][0] == "EVAL"]
        assert entry[4:] == [address, "pod-7", "billing"]
        assert len(other.call("SLOWLOG", "GET", 1)[0]) == 6

    crash_once_written(node, "maxclients")
    node.start()
    cluster.wait_healthy()
    sender = f"(user billing, client pod-7, at {address}" + (
        ", through the gateway" if through_gateway else ")"
    )
    first, second = texts(node, "flush")
    assert first.startswith("ran flushall") and sender in first and "pod-8" in second
    (setting,), (user,) = texts(node, "setting"), texts(node, "user")
    assert setting.startswith("set maxclients to 900") and sender in setting
    assert user.startswith("changed the user billing")
    told = timeline_with(cluster, first)
    assert SECRET not in told and hashlib.sha256(SECRET.encode()).hexdigest() not in told


APP = ("ACL", "SETUSER", "app", "on", ">a", "~*", "+@all", "-@dangerous", "+flushall")


@pytest.mark.parametrize(
    ("rules", "proof"),
    [
        ([], []),
        (["+@admin", "+@connection", "+@dangerous", "+@slow"], []),
        ([], ["AUTH", "app", "a"]),
        ([], ["AUTH", "default", "wrong"]),
        ([], ["AUTH", "nobody", "word"]),
    ],
)
def test_no_user_can_forge_a_client_by_posing_as_a_gateway(make_cluster, rules, proof):
    node = make_cluster(1, 0, env={"QUORATE_PASSWORD": "word"}, slowlog_log_slower_than=0).primary()
    assert node.call(*APP, *rules) == "OK"
    with node.connect() as link:
        assert link.call("AUTH", "app", "a") == "OK"
        assert not isinstance(link.call("GATEWAY", "HELLO", "g", *proof), Error)
        assert link.call("GATEWAY", "FOR", "10.9.9.9:1 innocent", "FLUSHALL") == "OK"
        address = "{}:{}".format(*link.socket.getsockname())
    (flush,) = wait_until(lambda: texts(node, "flush"), "the record")
    assert flush.endswith(f"(user app, at {address})")
    slow = str(node.call("SLOWLOG", "GET", -1))
    assert "innocent" not in slow and "wrong" not in slow
    assert len(node.call("ACL", "LOG")) == bool(proof)


def test_a_gateway_names_its_clients_while_its_own_user_has_the_right(make_cluster, folder):
    cluster = make_cluster(1, 0, env={"QUORATE_PASSWORD": "word"})
    node, password = cluster.primary(), folder / "password"
    assert node.call(*APP) == "OK"
    password.write_text("first\n")
    cluster.run("user", cluster.address, "gateway", "on +gateway|for", "--add-password-file", password)
    named, unnamed = cluster.add_gateway(user="gateway", password_file=password), cluster.add_gateway()

    def is_named(gateway):
        before = len(texts(node, "flush"))
        with gateway.connect() as client:
            sent = [("AUTH", "app", "a"), ("CLIENT", "SETNAME", "pod-7"), ("FLUSHALL",)]
            assert client.pipeline(sent) == ["OK"] * 3
        return "(user app, client pod-7" in wait_until(lambda: texts(node, "flush")[before:], "the record")[0]

    assert is_named(named) and not is_named(unnamed)
    (folder / "old").write_text("first\n")
    (folder / "new").write_text("second\n")
    cluster.run("user", cluster.address, "gateway", "--add-password-file", folder / "new")
    (folder / "new").rename(password)
    cluster.run("user", cluster.address, "gateway", "--remove-password-file", folder / "old")
    assert is_named(named)
    wait_until(
        lambda: node.call("CLIENT", "KILL", "USER", "app") >= 0 and is_named(named), "the new password"
    )
    cluster.run("user", cluster.address, "gateway", "on -gateway|for")
    assert not is_named(named)


def test_the_tools_leave_records(make_cluster, folder):
    cluster = make_cluster(shards=1)
    cluster.call("SET", "k", 1)
    cluster.run("backup", cluster.address, folder / "backup")
    cluster.call("DEL", "k")
    cluster.run("restore", cluster.address, folder / "backup")
    cluster.run("set", cluster.address, "slowlog-max-len", 77)
    cluster.run("user", cluster.address, "billing", "off ~private:* +get")
    for deed in "restored slots 0-16383", "set slowlog-max-len to 77", "changed the user billing":
        assert "private" not in timeline_with(cluster, f"{deed} (user default, at ")


def test_a_recovery_is_recorded_and_a_look_is_not(make_cluster):
    cluster = make_cluster(shards=1)
    survivor, *others = cluster.nodes
    assert survivor.admin("RECOVER")
    assert texts(survivor, "recover") == []
    for node in others:
        node.kill()
    command = "recover", survivor.address, "--yes", *cluster.gone()
    wait_until(lambda: cluster.run(*command, check=False).returncode == 0, "the recovery")
    records = texts(survivor, "recover")
    # The roll takes one recovery. The shard takes another only if the survivor had been dropped from it.
    revivals = sum(text.startswith("an operator gave shard") for text in records)
    assert sum(text.startswith("started a recovery (user default") for text in records) == 1 + revivals


def test_odd_names_and_a_damaged_file_lose_no_other_record(make_cluster):
    cluster = make_cluster(shards=1, replicas=0)
    node = cluster.primary()
    for name in b"odd\xff\x1b", "damaged", "last":
        assert node.call("ACL", "SETUSER", name) == "OK"
    file = crash_once_written(node, "the user last")
    file.write_bytes(file.read_bytes().replace(b"user damaged", b"user dameged") + b"QEV1\xff\xff")
    node.start()
    cluster.wait_healthy()
    assert node.call("ACL", "SETUSER", "later") == "OK"
    crash_once_written(node, "the user later")
    node.start()
    cluster.wait_healthy()
    events = map(json.loads, timeline_with(cluster, "the user later", "--json").splitlines())
    names = [event["text"].split()[3] for event in events if event["kind"] == "user"]
    assert names == ["odd\\xff\\x1b", "last", "later"]
