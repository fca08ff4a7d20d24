"""The history and the slow logs say who did what, and the history outlasts a crash."""

import hashlib
import json

import pytest
from harness import wait_until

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
