"""A migration that was out of touch undoes nothing that a later one, or the target's clients, have done."""

import signal

import pytest
from harness import Error, wait_until
from migrations import both_ways, ready, sides


@pytest.mark.parametrize("restarts", [False, True], ids=["flushed", "restarted"])
def test_a_migration_that_wakes_late_leaves_a_live_redis_target_alone(
    make_peers, make_cluster, follow, restarts
):
    ours, (peer,) = make_cluster(shards=1, replicas=0).nodes, make_peers()
    late = ready(follow, ours, [peer])
    late.pause()
    assert ours[0].call("SET", "wallet", 100) == "OK"
    if restarts:
        peer.kill()
        peer.start()
    else:
        assert peer.call("FLUSHALL") == "OK"
    ready(follow, ours, [peer]).finish()
    assert [peer.call("INCRBY", "wallet", 50), peer.call("SET", "hold", 250)] == [150, "OK"]

    late.resume()
    wait_until(lambda: not late.running or peer.call("GET", "wallet") != "150", "an outcome")
    assert peer.call("MGET", "wallet", "hold") == ["150", "250"]
    assert late.wait_down() == 1 and "another client has written" in late.log()


@pytest.mark.parametrize("dies", [False, True], ids=["handed-over", "killed"])
@pytest.mark.parametrize("stray", [("SET", "wallet", 150), ("UNLINK", "wallet")], ids=lambda stray: stray[0])
def test_a_failover_of_the_target_hides_no_stray_write(make_peers, make_cluster, follow, dies, stray):
    ours, (old, heir) = make_cluster(shards=1, replicas=0).nodes, make_peers(replicas=1)
    assert ours[0].call("SET", "wallet", 100) == "OK"
    migration = ready(follow, ours, [old])
    migration.pause()
    with old.connect() as connection:
        assert connection.pipeline([stray, ("WAIT", 1, 0)])[1] == 1
    written = old.call("GET", "wallet")
    if dies:
        old.kill()
        assert heir.call("REPLICAOF", "NO", "ONE") == "OK"
    else:
        assert old.call("FAILOVER") == "OK"
    wait_until(lambda: heir.call("ROLE")[0] == "master", "the promotion")

    migration.resume()
    wait_until(lambda: not migration.running or heir.call("GET", "wallet") != written, "an outcome")
    assert heir.call("GET", "wallet") == written
    assert migration.wait_down() == 1 and f"with {stray[0].lower()}" in migration.log()


def test_a_target_that_restarts_with_its_keys_is_left_alone(make_peers, make_cluster, follow):
    ours, (peer,) = make_cluster(shards=1, replicas=0).nodes, make_peers()
    migration = ready(follow, ours, [peer])
    migration.pause()
    assert peer.call("SET", "hold", 250) == peer.call("SAVE") == "OK"
    peer.kill()
    peer.start()
    wait_until(lambda: peer.call("GET", "hold"), "the keys to load")
    migration.resume()
    wait_until(lambda: not migration.running or not peer.call("GET", "hold"), "an outcome")
    assert peer.call("GET", "hold") == "250"
    assert migration.wait_down() == 1 and "has restarted" in migration.log()


@both_ways
def test_a_cut_over_that_wakes_late_leaves_a_later_ones_fence(make_peers, make_cluster, follow, inward):
    def pause_in_the_cut_over():
        source, target = sides(inward, make_peers(), make_cluster(shards=1, replicas=0))
        assert source[0].call("SET", "key", 1) == "OK"
        late = ready(follow, source, target)
        late.signal(signal.SIGINT)
        with source[0].connect() as connection:
            while not isinstance(connection.call("INCR", "key"), Error):
                pass
        late.signal(signal.SIGSTOP)
        if not inward:
            assert target[0].call("FLUSHALL") == "OK"
        later = follow(source, target, "--replace")
        wait_until(lambda: not later.running or "Ready for" in later.log(), "the later migration")
        if not later.running:  # The first had opened the target already.
            return None
        later.finish()
        late.resume()
        wait_until(lambda: not late.running or "Still following" in late.log(), "an outcome")
        return "Send the clients" not in late.log() and source[0]

    assert isinstance(wait_until(pause_in_the_cut_over, timeout=300).call("INCR", "key"), Error)
