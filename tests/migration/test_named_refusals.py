"""A refusal of quorate migrate names the key or the slots at fault."""

import os
import re
import signal

from harness import key_slot
from migrations import both_ways, migrate, ready, sides

NAMED = f'the key "hold:7" of slot {key_slot("hold:7")}'


def refusal(source, target, *options):
    done = migrate(source, target, *options, check=False)
    assert done.returncode == 1
    return done.stderr


@both_ways
def test_a_target_that_is_not_empty(make_peers, make_cluster, inward):
    source, target = sides(inward, make_peers(), make_cluster(shards=1, replicas=0))
    target[0].call("SET", "hold:7", 1)
    assert f"holds 1 keys, such as {NAMED}" in refusal(source, target)


def test_a_key_that_one_side_refuses(make_peers, make_cluster):
    (peer,), ours = make_peers(), make_cluster(shards=1, replicas=0).nodes
    ours[0].call("SET", "hold:7", os.urandom(100))
    peer.call("ACL", "SETUSER", "default", "resetkeys", "~quorate-*")
    assert f"the target, for {NAMED}: NOPERM" in refusal(ours, [peer])

    ours[0].call("FLUSHALL")
    peer.call("ACL", "SETUSER", "default", "allkeys")
    peer.call("SET", "hold:7", 1)
    peer.call("ACL", "SETUSER", "default", "resetkeys")
    assert f"the source, for {NAMED}: NOPERM" in refusal([peer], ours)


def test_a_key_in_another_database(make_peers, make_cluster, follow):
    (peer,), ours = make_peers(), make_cluster(shards=1, replicas=0).nodes
    migration = ready(follow, [peer], ours)
    with peer.connect() as connection:
        connection.pipeline([("SELECT", 3), ("SET", "hold:7", 1)])
    assert migration.wait_down() == 1 and f"set on {NAMED} in db3" in migration.log()
    assert f"keys in db3, such as {NAMED}" in refusal([peer], ours)


def test_slots_that_move_or_whose_server_is_down(make_peers, make_cluster, follow):
    (giver, taker), ours = make_peers(shards=2), make_cluster(shards=1, replicas=0).nodes
    assert giver.call("CLUSTER", "SETSLOT", 5, "MIGRATING", taker.call("CLUSTER", "MYID")) == "OK"
    assert "slots 5 of the source are changing" in refusal([giver], ours)
    giver.call("CLUSTER", "SETSLOT", 5, "STABLE")
    migration = ready(follow, [giver], ours, "--timeout", "1")
    taker.kill()
    assert migration.wait_down() == 1 and re.search(
        r"slots 8192-16383: .*The source is unchanged", migration.log()
    )


def test_a_copy_that_is_not_complete(make_peers, make_cluster, follow):
    (peer,), ours = make_peers(), make_cluster(shards=1, replicas=0).nodes
    peer.call("SET", "large", os.urandom(1_000_000))
    migration = follow([peer], ours, "--max-rate", "0.01")
    migration.wait_for("Copying")
    migration.signal(signal.SIGINT)
    migration.wait_for("No cut-over: the copy of slots 0-16383 is not complete")
