"""What quorate standby, promote and unpair check before they act, and what they say afterwards."""

import contextlib
import os
import socket
import subprocess
import time

import pytest
from harness import QUORATE, wait_until
from pairs import (
    FOREVER,
    STOP,
    attach,
    await_problem,
    confirm,
    force,
    leave_one_copy,
    stale,
    struct,
    take_step,
    varint,
)


def set_contact(cluster, port):
    """With the password "old", as from a tool whose clock is ten minutes ahead."""
    contact = struct(b"\x01" + struct(b"\x09127.0.0.1" + varint(port)) + b"\x03old")
    assert cluster.call("QUORATE", "STANDBY", "CONTACT", int((time.time() + 600) * 1e6), contact) == "OK"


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
@pytest.mark.parametrize("shards", [1, 2])
def test_a_loaded_script_stays_while_any_shard_of_the_source_has_it(make_cluster, arrival, shards):
    source, standby = make_cluster(shards=2, replicas=0), make_cluster(shards=shards, replicas=0)
    attach(standby, source)

    def run(shard, *command):
        with source.primary(shard).connect(timeout=90) as client:
            replies = client.pipeline([command, ("SET", source.key(shard), 1), ("WAITSTANDBY", FOREVER)])
        assert all(replies)
        return replies[0]

    kept, flushed = run(1, "SCRIPT", "LOAD", "return 8"), run(0, "SCRIPT", "LOAD", "return 9")
    run(0, *arrival)
    if shards > 1:
        standby.run("reshard", standby.address, "--shards", 1, "--yes")
    run(0, "SCRIPT", "FLUSH")
    standby.run("promote", standby.address)
    assert standby.primary().call("SCRIPT", "EXISTS", kept, flushed) == [1, 0]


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


@pytest.mark.parametrize("meanwhile", ["the source returns", "the roles are swapped and swapped back"])
def test_a_late_yes_forces_no_healthy_pair(make_cluster, meanwhile):
    east, west = make_cluster(shards=1, replicas=0), make_cluster(shards=1, replicas=0)
    attach(west, east)
    east.kill()
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "stderr": subprocess.STDOUT, "text": True}
    with subprocess.Popen([west.program, "promote", west.address, "--source-gone"], **pipes) as late:
        assert "cannot hand over" in late.stdout.readline()
        time.sleep(2.1)  # For so long the tool trusts what it has seen.
        east.start()
        assert east.call("SET", "hold", "1")
        if meanwhile != "the source returns":
            for side in (west, east):
                side.run("promote", side.address)
        confirm(east, "SET", "hold", "2")
        said = late.communicate("yes\n", timeout=90)[0]
    if meanwhile == "the source returns":
        # The tool waits only a second for the source, which a starved machine may miss.
        assert "its standby" in said or "cannot hand over" in said
    else:
        assert "overtaken" in said and east.call("INCR", "hold") == 3


@pytest.mark.parametrize("broken", ["", "B7_drained"])
def test_a_planned_promotion_waits_for_the_last_changes(make_cluster, broken):
    source, standby = make_cluster(shards=1, replicas=0), make_cluster(shards=1, replicas=0, maxmemory="8mb")
    attach(standby, source)
    assert source.call("SET", "large", "x" * 10_000_000)
    await_problem(standby, "has paused following")
    assert source.call("SET", "last", "1")
    # A source that has stopped always counts as close, so the tool begins though the standby lags.
    take_step(source, standby, STOP)
    command = [QUORATE + "_broken" if broken else standby.program, "promote", standby.address]
    with subprocess.Popen(command, env=os.environ | {"BROKEN_RULES": broken}) as promotion:
        standby.primary().wait_logged("promoted this cluster" if broken else "prepared this cluster")
        assert standby.primary().call("CONFIG", "SET", "maxmemory", "64mb") == "OK"
        assert promotion.wait(90) == 0
    assert standby.call("GET", "last") == (None if broken else "1")


def test_a_contact_from_a_clock_that_is_behind_still_counts(make_cluster):
    source, standby = make_cluster(shards=1, replicas=0), make_cluster(shards=1, replicas=0)
    attach(standby, source)
    set_contact(standby, source.nodes[0].port)
    attach(standby, source)
    standby.nodes[0].restart()
    confirm(source, "SET", "hold", "1")


def test_a_promotion_waits_for_a_primary(make_cluster):
    source, standby = make_cluster(shards=1, replicas=0), make_cluster(shards=1, replicas=0, spares=2)
    attach(standby, source)
    node = standby.primary()
    node.kill()
    witness = standby.awake()[0]
    wait_until(lambda: "fail" in str(witness.call("CLUSTER", "SHARDS")), "the primary to be missed")
    with witness.connect() as watcher:
        assert watcher.call("MONITOR") == "OK"
        with subprocess.Popen([standby.program, "promote", witness.address]) as promotion:
            while "shards" not in watcher.read().lower():
                pass
            node.start()
            assert promotion.wait(90) == 0


@pytest.mark.parametrize("short", ["source", "standby"])
def test_a_shard_that_cannot_write_leaves_the_others_a_source(make_cluster, short):
    cluster, other = make_cluster(shards=2), make_cluster(shards=1, replicas=0)
    source, standby = (cluster, other) if short == "source" else (other, cluster)
    attach(standby, source)
    leave_one_copy(cluster)
    if short == "standby":
        source.kill()
    forced = ["--source-gone", "--yes"] if short == "standby" else []
    assert "NOREPLICAS" in standby.run("promote", standby.address, *forced, check=False).stderr
    assert cluster.call("INCR", cluster.key(1)) == 1


@pytest.mark.parametrize("backup", ["unfinished", "finished"])
def test_turning_round_can_be_repeated_in_the_same_folder(make_cluster, folder, backup):
    old, new = make_cluster(shards=1, replicas=0), make_cluster(shards=1, replicas=0)
    attach(new, old)
    old.kill()
    force(new)
    old.start()
    if backup == "finished":
        new.run("backup", new.address, folder / "aside")
    else:
        (folder / "aside").mkdir()
        (folder / "aside" / "shard-0.entries").write_text("unfinished")
    assert "aside/try-2" in attach(old, new, "--set-aside", folder / "aside").stdout


def test_an_old_source_stops_though_a_new_link_takes_seconds(make_cluster):
    old, new = make_cluster(shards=1, replicas=0), make_cluster(shards=1, replicas=0)
    attach(new, old)
    assert new.call("ACL", "SETUSER", "quorate-standby", ">old")
    with socket.create_server(("127.0.0.1", 0)) as relay:
        relay.settimeout(10)
        set_contact(old, relay.getsockname()[1])
        old.stop()
        force(new)
        old.start()

        def relay_slowly():
            with relay.accept()[0] as near, socket.create_connection(("127.0.0.1", new.nodes[0].port)) as far:
                time.sleep(1.5)  # As long as handshakes take with round trips of 300 ms.
                far.sendall(near.recv(1000))
                far.shutdown(socket.SHUT_WR)
                near.sendall(far.makefile("rb").read())
                near.settimeout(1)
                with contextlib.suppress(OSError):
                    near.recv(1000)

        wait_until(
            lambda: "STANDBY" in str(old.nodes[0].call("GET", "a")) or relay_slowly(),
            "the old source to stop",
        )
