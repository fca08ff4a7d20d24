"""What quorate standby, promote and unpair check before they act, and what they say afterwards."""

import pytest
from pairs import FOREVER, attach, confirm, force, stale


def test_a_login_that_may_not_change_users_changes_nothing(make_cluster, folder):
    source, standby = make_cluster(shards=1, replicas=0), make_cluster(shards=1, replicas=0)
    attach(standby, source)
    (folder / "password").write_text("secret")
    login = ("--user", "operator", "--password-file", folder / "password")
    for cluster, rule in [(source, "+acl"), (standby, "-acl")]:
        assert cluster.call("ACL", "SETUSER", "operator", "on", ">secret", "~*", "&*", "+@all", rule)
    peer = source.call("ACL", "GETUSER", "quorate-standby")
    assert "Nothing was changed" in attach(standby, source, *login, check=False).stderr
    assert source.call("ACL", "SETUSER", "operator", "-acl")
    assert "Nothing was changed" in source.run("unpair", source.address, "--yes", *login, check=False).stderr
    assert source.call("ACL", "GETUSER", "quorate-standby") == peer
    assert source.primary().info().get("standby_role") == "source"


def test_a_retired_standby_follows_again_and_the_source_is_not_replaced_unasked(make_cluster):
    east, west = make_cluster(shards=1, replicas=0), make_cluster(shards=1, replicas=0)
    attach(west, east)
    confirm(east, "SET", "hold", "1")
    east.run("unpair", east.address, "--yes")
    force(west)
    west.run("unpair", west.address, "--yes")
    assert "nothing was changed" in attach(west, east, check=False).stderr
    assert "--yes" in attach(east, west, check=False).stderr
    assert west.call("FLUSHALL") and east.call("INCR", "hold") == 2
    attach(west, east)
    confirm(east, "INCR", "hold")
    assert stale(west.primary(), "GET", "hold") == "3"
    west.run("promote", west.address)
    confirm(west, "INCR", "hold")


def test_a_planned_promotion_says_if_the_other_side_will_not_follow(make_cluster):
    east, west = make_cluster(shards=1, replicas=0), make_cluster(shards=1, replicas=0)
    attach(west, east)
    assert west.call("ACL", "DELUSER", "quorate-standby") == 1
    east.nodes[0].pause()
    force(west)
    east.nodes[0].resume()
    assert east.call("SET", "stray", "1")
    said = west.run("promote", west.address).stdout
    assert "Turn it round" in said and "its standby" not in said


def test_a_planned_promotion_changes_no_slots_function(make_cluster):
    source, standby = make_cluster(shards=2, replicas=0), make_cluster(shards=1, replicas=0)
    attach(standby, source)

    def load(shard, fare):
        code = f"#!lua name=fares\nredis.register_function('fare', function() return {fare} end)"
        assert source.primary(shard).call("FUNCTION", "LOAD", "REPLACE", code) == "fares"

    load(0, 100)
    load(1, 250)
    assert "code of the function fare" in standby.run("promote", standby.address, check=False).stderr
    assert [source.call("FCALL", "fare", 1, source.key(shard)) for shard in (0, 1)] == [100, 250]
    load(0, 250)
    standby.run("promote", standby.address)
    assert standby.call("FCALL", "fare", 1, "a") == 250


@pytest.mark.parametrize("arrival", [("EVAL", "return 8", 0), ("SCRIPT", "LOAD", "return 8")])
def test_a_loaded_script_stays_while_any_shard_of_the_source_has_it(make_cluster, arrival):
    source, standby = make_cluster(shards=2, replicas=0), make_cluster(shards=1, replicas=0)
    attach(standby, source)

    def run(shard, *command):
        with source.primary(shard).connect(timeout=90) as client:
            replies = client.pipeline([command, ("SET", source.key(shard), 1), ("WAITSTANDBY", FOREVER)])
        assert all(replies)
        return replies[0]

    kept, flushed = run(0, "SCRIPT", "LOAD", "return 8"), run(1, "SCRIPT", "LOAD", "return 9")
    run(1, *arrival)
    run(1, "SCRIPT", "FLUSH")
    standby.run("promote", standby.address)
    assert standby.call("SCRIPT", "EXISTS", kept, flushed) == [1, 0]


def test_a_node_that_has_lost_its_folder_does_not_bar_a_forced_promotion(make_cluster):
    source, standby = make_cluster(shards=1, replicas=0), make_cluster(shards=1, replicas=0)
    attach(standby, source)
    confirm(source, "SET", "hold", "1")
    source.nodes[0].restart(empty=True)
    force(standby)
    assert standby.call("INCR", "hold") == 2


def test_a_source_looks_out_before_its_standby_follows(make_cluster):
    source, standby = make_cluster(shards=1, replicas=0), make_cluster(shards=1)
    attach(standby, source)

    def time_of(cluster, deed):
        cluster.primary().wait_logged(deed)
        return next(line.split()[0] for line in cluster.primary().log().splitlines() if deed in line)

    assert time_of(source, "gave this cluster a standby") <= time_of(standby, "made this cluster a standby")
