"""A shard loses every full copy, and `quorate recover` lays its logger's log over an older copy, or over nothing."""

import pytest
from harness import wait_until
from test_loggers import lose_two

FAR = 4102444800000
LIBRARY = "#!lua name=fares\nredis.register_function('version', function() return {} end)"
NAMES = "list", "hash", "set", "zset", "stream", "text", "deleted", "renamed", "target", "expiring", "counter"


def tag_of(cluster):
    return "{" + cluster.key(0).partition("{")[2].partition("}")[0] + "}"


def change_each_type(primary, tag, value):
    for name, command, *arguments in [
        ("list", "RPUSH", value, value * 2),
        ("hash", "HSET", value, 1),
        ("set", "SADD", value),
        ("zset", "ZADD", len(value), value),
        ("stream", "XADD", "*", "field", value),
        ("text", "APPEND", value),
    ]:
        assert primary.call(command, tag + name, *arguments)


def contents(node, tag):
    return {
        name: (node.call("RDBDUMP", tag + name, 11), node.call("PEXPIRETIME", tag + name)) for name in NAMES
    }


def await_logger(cluster, primary, spare):
    wait_until(lambda: cluster.shard(0)["logger"] == spare.id, "a logger")
    wait_until(lambda: primary.call("SET", cluster.key(0, "probe"), 1) == "OK", "a write")


def lose_the_primary(cluster, primary, spare):
    cluster.kill([primary, spare])  # The logger has a full copy in memory, which it could not save.
    spare.start()


def recover(cluster, spare):
    """Returns the report, once the shard serves."""

    def has_a_choice():
        return any(shard["choice"] for shard in (spare.admin("RECOVER", all=True) or {}).get("shards", []))

    wait_until(has_a_choice, "the shard to be down")
    report = cluster.run("recover", spare.address, "--all", "--yes", *cluster.gone()).stdout
    wait_until(lambda: cluster.call("SET", cluster.key(0, "probe"), 2) == "OK", "the shard to take writes")
    return " ".join(report.split())


@pytest.mark.parametrize("older_copy", [True, False])
def test_every_write_that_was_acknowledged_under_a_logger_survives(make_cluster, older_copy):
    first = []

    def early(cluster, primary, replica):
        first.append(replica)
        change_each_type(primary, tag_of(cluster), "early")
        for name in "deleted", "renamed", "untouched", "expiring":
            assert primary.call("RPUSH", tag_of(cluster) + name, "early")
        assert primary.call("FUNCTION", "LOAD", LIBRARY.format(1)) == "fares"

    def late(cluster, primary):
        change_each_type(primary, tag_of(cluster), "missed")
        for name in "renamed", "untouched", "expiring":
            assert primary.call("RPUSH", tag_of(cluster) + name, "missed")
        assert primary.call("SET", tag_of(cluster) + "counter", 10) == "OK"
        assert primary.call("FUNCTION", "LOAD", "REPLACE", LIBRARY.format(2)) == "fares"

    cluster, primary, _, spare = lose_two(make_cluster, early, late)
    tag = tag_of(cluster)
    await_logger(cluster, primary, spare)
    change_each_type(primary, tag, "logged")
    once = "ONCE", tag + "token", 3_600_000, "INCR", tag + "counter"
    assert primary.call(*once) == 11
    assert primary.call("LPOP", tag + "list") == "early"
    assert primary.call("DEL", tag + "deleted") == 1
    assert primary.call("RENAME", tag + "renamed", tag + "target") == "OK"
    assert primary.call("PEXPIREAT", tag + "expiring", FAR) == 1
    fails = "redis.call('RPUSH', KEYS[1], 'undone') while true do end"
    assert not primary.call("EVAL", fails, 1, tag + "untouched")
    expected = contents(primary, tag)
    assert cluster.copies(0) == [primary]
    lose_the_primary(cluster, primary, spare)
    if older_copy:
        first[0].start()
        wait_until(lambda: "does not reach the log" in first[0].log(), "the older copy to try a splice")

    report = recover(cluster, spare)
    assert "gives each key that was changed while it logged" in report and "It is empty" not in report
    heir = cluster.primary(0)
    assert heir.call("LRANGE", tag + "target", 0, -1) == ["early", "missed"]
    assert contents(heir, tag) == expected
    assert heir.call(*once) == 11
    assert heir.call("FCALL", "version", 1, tag) == 2
    assert heir.call("LRANGE", tag + "untouched", 0, -1) == (["early"] if older_copy else [])

    wait_until(lambda: len(cluster.copies(0)) > 1, "a second full copy")
    heir.kill()
    assert contents(cluster.wait_for_heir(0, heir), tag) == expected
    assert not list(spare.dir.glob("overruled-*"))


def test_a_large_key_takes_writes_and_survives(make_cluster):
    elements = [f"{number:05}" * 2000 for number in range(600)]

    def late(cluster, primary):
        assert primary.call("RPUSH", cluster.key(0), *elements) == len(elements) + 1

    cluster, primary, _, spare = lose_two(make_cluster, late=late)
    await_logger(cluster, primary, spare)
    assert primary.call("LPOP", cluster.key(0)) == "before"
    lose_the_primary(cluster, primary, spare)
    recover(cluster, spare)
    assert cluster.call("LRANGE", cluster.key(0), 0, -1) == elements
    assert cluster.primary(0).call("DBSIZE") == 2
