"""No shard acts on a role that may have ended: not after a restart, a recovery or a change of standbys."""

import time

import pytest
from harness import Error, wait_until
from pairs import (
    FOREVER,
    UNCHECKED,
    attach,
    await_problem,
    confirm,
    force,
    leave_one_copy,
    lose_a_replica,
    stale,
)


def refuses_until(node, words, key="hold"):
    """The node serves neither a read nor a write before it refuses with these words."""

    def has_said_it():
        replies = [node.call("GET", key), node.call("SET", key, "stray")]
        assert all(isinstance(reply, Error) for reply in replies), replies
        return replies[0].startswith(words)

    wait_until(has_said_it, words)


def recover_from(cluster, survivor, lost=None):
    """Destroys some nodes or all, and brings a dead one back. Returns those that were destroyed."""
    lost = lost or cluster.awake()
    cluster.kill(lost)
    survivor.start()

    def is_recovered():
        cluster.run("recover", survivor.address, *cluster.gone(), "--yes", check=False)
        return survivor.info("replication").get("standby_role")

    wait_until(is_recovered, "the recovery")
    return lost


def replace(cluster, lost):
    for node in lost:
        cluster.add_node(node.rack)
    for node in lost:
        cluster.run("forget", cluster.address, node.id, check=False)
    cluster.wait_healthy()


@pytest.mark.parametrize("heir", ["is as it was", "has a new standby", "is unpaired"])
@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_an_old_source_stops_whatever_its_heir_has_done(make_cluster, folder, fault, heir):
    old, new, third = (make_cluster(shards=1, replicas=0) for _ in range(3))
    attach(new, old)
    confirm(old, "SET", "hold", "old")
    node = old.nodes[0]
    getattr(node, fault)()
    force(new)
    if heir == "has a new standby":
        attach(third, new, "--yes")
    if heir == "is unpaired":
        new.run("unpair", new.address, "--yes")
    if fault == "kill":
        new.nodes[0].pause()
        node.start()
        refuses_until(node, UNCHECKED)
        new.nodes[0].resume()
        refuses_until(node, "STANDBY")
    else:
        node.resume()
        wait_until(lambda: str(node.call("GET", "hold")).startswith("STANDBY"), "the old source to stop")
    attach(old, new, "--yes", "--set-aside", folder / "aside")
    assert sorted(new.call("ACL", "USERS")) == ["default", "quorate-standby"]


def test_an_old_source_stops_while_a_shard_of_its_heir_is_down(make_cluster):
    old, new = make_cluster(shards=1, replicas=0), make_cluster(shards=3, replicas=0)
    attach(new, old)
    keys = [new.key(1), new.key(2)]
    old.kill()
    force(new)
    new.primary(0).kill()
    old.start()
    for key in keys:
        refuses_until(old.nodes[0], "STANDBY", key)


def test_an_old_source_that_cannot_write_stops(make_cluster):
    old, new = make_cluster(shards=2), make_cluster(shards=1, replicas=0)
    attach(new, old)
    key, node = old.key(0), old.primary(0)
    confirm(old, "SET", key, "old")
    leave_one_copy(old)
    assert old.call("GET", key) == "old"
    force(new)
    wait_until(lambda: str(node.call("GET", key)).startswith("STANDBY"), "the lone copy to stop")
    assert node.call("DBSIZE").code == "STANDBY"


def keeps_waiting(node):
    """For longer than the 20 s after which release 0.3.1 served."""
    started = time.monotonic()
    while time.monotonic() < started + 23:
        refuses_until(node, UNCHECKED)
        time.sleep(0.2)


@pytest.mark.parametrize("standby_lives", [False, True])
def test_a_restarted_source_waits_for_its_standby_or_an_operator(make_cluster, standby_lives):
    source, standby = make_cluster(shards=1), make_cluster(shards=1, replicas=0)
    attach(standby, source)
    confirm(source, "SET", "hold", "1")
    if standby_lives:
        assert standby.call("ACL", "DELUSER", "quorate-standby") == 1
    else:
        standby.kill()
    source.kill()
    source.start()
    await_problem(source, "until its standby says")
    wait_until(lambda: len(source.copies()) == 3, "all copies")
    first = source.primary()
    first.kill()
    keeps_waiting(source.wait_for_heir(0, first))
    if standby_lives:
        force(source)
    else:
        asked = source.run("unpair", source.address, check=False)
        assert "both clusters will take writes" in asked.stdout + asked.stderr and asked.returncode != 0
        source.run("unpair", source.address, "--yes")
    assert source.call("GET", "hold") == "1"


def test_an_old_source_that_restarts_out_of_reach_of_its_heir_serves_nothing(make_cluster):
    old, new = make_cluster(shards=1, replicas=0), make_cluster(shards=1, replicas=0)
    attach(new, old)
    confirm(old, "SET", "hold", "old")
    old.kill()
    force(new)
    assert new.call("SET", "hold", "new") == "OK"
    new.nodes[0].pause()
    old.start()
    keeps_waiting(old.nodes[0])
    new.nodes[0].resume()
    refuses_until(old.nodes[0], "STANDBY")


def test_unpair_ends_the_wait_of_the_shards_that_are_back(make_cluster):
    source, standby = make_cluster(shards=3, replicas=0), make_cluster(shards=1, replicas=0)
    attach(standby, source)
    keys, (back, down) = [source.key(0), source.key(1)], (source.primary(0), source.primary(1))
    standby.kill()
    back.restart()
    refuses_until(back, UNCHECKED, keys[0])
    down.kill()
    partly = source.run("unpair", back.address, "--yes", check=False)
    assert "The other slots are unpaired" in partly.stderr and partly.returncode != 0
    assert back.call("SET", keys[0], "1") == "OK"
    down.start()
    refuses_until(down, UNCHECKED, keys[1])
    source.run("unpair", back.address, "--yes")
    source.kill()
    source.start()
    assert [source.call("INCR", key) for key in keys] == [2, 1]


def test_a_failover_does_not_wait_for_the_standby(make_cluster):
    source, standby = make_cluster(shards=1), make_cluster(shards=1, replicas=0)
    attach(standby, source)
    # A primary that waited for this standby would wait for good.
    assert standby.call("ACL", "DELUSER", "quorate-standby") == 1
    for count in range(1, 5):
        old = source.primary()
        old.kill() if count % 2 else old.terminate()
        source.wait_for_heir(0, old)
        assert source.call("INCR", "fares") == count
        old.start()
        source.wait_healthy()


def test_a_copy_that_ran_on_vouches_for_those_that_restarted(make_cluster):
    source, standby = make_cluster(shards=1), make_cluster(shards=1, replicas=0)
    attach(standby, source)
    assert standby.call("ACL", "DELUSER", "quorate-standby") == 1
    restarted = source.copies()[:2]
    with restarted[0].connect() as client:
        # The survivor's log should be the shortest, so that another copy takes over.
        client.send(*[("INCR", "fares")] * 20_000)
        source.kill(restarted)
    source.start(restarted)
    assert source.call("SET", "hold", "1") == "OK"


@pytest.mark.parametrize("recovered", ["source", "standby"])
def test_a_recovery_ignores_a_standbys_earlier_life(make_cluster, recovered):
    cluster, other = make_cluster(shards=1), make_cluster(shards=1, replicas=0)
    source, standby = (cluster, other) if recovered == "source" else (other, cluster)
    attach(standby, source)
    source.run("unpair", source.address, "--yes")
    force(standby)
    standby.run("unpair", standby.address, "--yes")
    attach(standby, source)
    confirm(source, "SET", "hold", "1")
    survivor = cluster.primary()
    lost = cluster.replicas()
    cluster.stop()
    replace(cluster, recover_from(cluster, survivor, lost))
    assert source.call("INCR", "hold") == 2
    refuses_until(standby.primary(), "STANDBY")


def test_a_copy_that_outlives_its_shard_hears_of_the_promotion(make_cluster):
    old, new = make_cluster(shards=1), make_cluster(shards=1, replicas=0)
    attach(new, old)
    confirm(old, "SET", "hold", "old")
    *dead, survivor = old.copies()
    old.kill(dead)
    force(new)
    survivor.wait_logged("has been promoted")
    assert new.call("ACL", "DELUSER", "quorate-standby") == 1
    old.start(dead)
    old.wait_healthy()
    refuses_until(old.primary(), UNCHECKED)


@pytest.mark.parametrize("recovered", ["old source", "new source"])
def test_a_copy_from_before_a_swap_does_not_bring_its_role_back(make_cluster, recovered):
    cluster, other = make_cluster(shards=1), make_cluster(shards=1, replicas=0)
    old, new = (cluster, other) if recovered == "old source" else (other, cluster)
    attach(new, old)
    confirm(old, "SET", "hold", "old")
    survivor = lose_a_replica(cluster)
    new.run("promote", new.address)
    confirm(new, "SET", "hold", "new")
    _, token = new.call("FENCE", "hold")
    other.nodes[0].pause()
    lost = recover_from(cluster, survivor)
    refuses_until(survivor, UNCHECKED if cluster is old else "STANDBY")
    other.nodes[0].resume()
    if cluster is old:
        refuses_until(survivor, "STANDBY")
    replace(cluster, lost)
    if cluster is old:
        wait_until(lambda: stale(old.primary(), "GET", "hold") == "new", "a new copy")
    else:
        wait_until(lambda: new.call("INCR", "fares") == 1, "a write")
        assert new.call("FENCE", "hold")[1] > token
        await_problem(old, "has halted")
        assert stale(old.primary(), "GET", "hold") == "new"


def test_a_forced_promotion_names_a_recovery_that_may_have_taken_confirmed_writes(make_cluster):
    source, standby = make_cluster(shards=1, replicas=0), make_cluster(shards=1)
    attach(standby, source)
    survivor = lose_a_replica(standby)
    confirm(source, "SET", "hold", "1")
    source.kill()
    replace(standby, recover_from(standby, survivor))
    asked = standby.run("promote", standby.address, "--source-gone", check=False)
    assert "may lack even confirmed writes" in asked.stdout and asked.returncode != 0
    source.start()
    source.wait_healthy()
    standby.run("promote", standby.address)
    assert standby.call("GET", "hold") == "1"


def test_a_recovered_standby_copies_the_slots_that_its_copy_had_given_away(make_cluster):
    source, standby = make_cluster(shards=1, replicas=0), make_cluster(shards=1, spares=3)
    assert all(source.call("SET", key, "1") for key in "abcd")
    attach(standby, source)
    source.kill()
    standby.run("reshard", standby.address, "--shards", 2, "--yes")
    standby.wait_identical()
    survivor = lose_a_replica(standby)
    standby.run("reshard", standby.address, "--shards", 1, "--yes")
    source.start()
    wait_until(lambda: len(standby.copies()) == 3, "a third copy")
    replace(standby, recover_from(standby, survivor, standby.copies()))
    wait_until(lambda: stale(standby.primary(), "DBSIZE") == 4, "a new copy")


def test_waitstandby_confirms_no_write_that_was_set_aside(make_cluster, folder):
    east, west = make_cluster(shards=1, replicas=0), make_cluster(shards=1, replicas=0)
    attach(west, east)
    node, gateway = east.nodes[0], east.add_gateway()
    waiting, later = ([server.connect(timeout=90) for server in (node, gateway)] for _ in range(2))
    west.kill()
    for client in waiting + later:
        assert client.pipeline([("SET", "hold", "1"), ("WAITSTANDBY", 1)]) == ["OK", 0]
    for client in waiting:
        client.send(("WAITSTANDBY", 0))
    node.pause()
    west.start()
    force(west)
    node.resume()
    attach(east, west, "--set-aside", folder / "aside")
    east.run("promote", east.address)
    assert gateway.call("GET", "hold") is None
    for client in waiting:
        assert client.read() != 1
    for client in later:
        assert client.call("WAITSTANDBY", FOREVER).code == "INDOUBT"
        assert client.call("WAITSTANDBY", 100) == 0
        assert client.pipeline([("SET", "next", "1"), ("WAITSTANDBY", FOREVER)]) == ["OK", 1]
        assert client.call("SET", "kept", "1") == "OK"
    for side in (west, east):
        side.run("promote", side.address)
    for client in later:
        assert client.call("WAITSTANDBY", FOREVER) == 1
    for client in waiting + later:
        client.close()


def test_waitstandby_confirms_writes_whose_slots_left_before_the_standby_came(make_cluster):
    source, standby = make_cluster(shards=1, replicas=0, spares=1), make_cluster(shards=1, replicas=0)
    with source.primary().connect(timeout=90) as client:
        assert client.pipeline([("SET", key, "1") for key in "abcd"]) == ["OK"] * 4
        source.run("reshard", source.address, "--shards", 2, "--yes")
        attach(standby, source)
        assert client.pipeline([("SET", source.key(0), "1"), ("WAITSTANDBY", 20_000)]) == ["OK", 1]


def test_a_standby_counts_keys_only_for_stale_reads(make_cluster):
    source, standby = make_cluster(shards=1, replicas=0), make_cluster(shards=1)
    assert source.call("SET", "a", "1")
    attach(standby, source)
    standby.wait_identical()
    for server in (standby.primary(), standby.replicas()[0], standby.add_gateway()):
        for command in [("DBSIZE",), ("CLUSTER", "COUNTKEYSINSLOT", 15495)]:
            assert str(server.call(*command)).startswith("STANDBY") and stale(server, *command) == 1
