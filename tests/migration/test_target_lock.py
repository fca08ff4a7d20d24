"""A migration takes the right to write from the users of a Redis or Valkey target, and gives it back."""

import pytest
from harness import quorate, wait_until
from migrations import ready

BILLING = ["on", ">word", "~bill:*", "+@read", "+@string", "-append", "(~hold:*", "+set)"]


def users(peer):
    return sorted(peer.call("ACL", "LIST"))


def as_billing(peer, *commands):
    with peer.connect() as connection:
        replies = connection.pipeline([("AUTH", "billing", "word"), *commands])
    return [getattr(reply, "code", reply) for reply in replies[1:]]


@pytest.fixture
def ours(make_cluster):
    nodes = make_cluster(shards=1, replicas=0).nodes
    assert nodes[0].call("SET", "bill:1", 900) == "OK"
    return nodes


@pytest.mark.parametrize("end", ["cut-over", "given-up", "killed", "killed-and-repeated"])
def test_other_users_only_read_until_the_migration_ends(make_peers, ours, follow, end):
    peers = make_peers(replicas=1)
    for peer in peers:
        assert peer.call("ACL", "SETUSER", "billing", *BILLING) == "OK"
    before = [users(peer) for peer in peers]
    migration = ready(follow, ours, peers[:1])
    writes = [("SET", "bill:1", 1), ("SET", "hold:1", 1)]
    assert as_billing(peers[0], ("GET", "bill:1"), *writes, ("FLUSHALL",)) == ["900", *["NOPERM"] * 3]
    peers[0].call("EVAL", "return redis.call('SET', KEYS[1], 1)", 1, "bill:1")
    assert peers[0].call("GET", "bill:1") == "900"

    if end == "cut-over":
        migration.finish()
    elif end == "given-up":
        assert migration.terminate() == 1
    elif end == "killed":
        migration.kill()
        assert as_billing(peers[0], *writes) == ["NOPERM"] * 2
        assert "rights back" in quorate("accept", peers[0].address).stdout
    else:
        migration.kill()
        assert peers[0].call("FLUSHALL") == "OK"
        ready(follow, ours, peers[:1]).finish()
    assert [users(peer) for peer in peers] == before
    assert as_billing(peers[0], *writes) == ["OK"] * 2


def test_a_password_or_a_right_that_is_taken_meanwhile_stays_taken(make_peers, ours, follow):
    (peer,) = make_peers()
    for name in "billing", "rotated":
        assert peer.call("ACL", "SETUSER", name, *BILLING) == "OK"
    migration = ready(follow, ours, [peer])
    assert peer.call("ACL", "SETUSER", "billing", "-get") == "OK"
    assert peer.call("ACL", "SETUSER", "rotated", "<word", ">newer") == "OK"
    migration.finish()
    assert as_billing(peer, ("GET", "bill:1")) == ["NOPERM"] and "The user billing" in migration.log()
    assert peer.call("AUTH", "rotated", "word").code == "WRONGPASS"
    assert peer.call("ACL", "DRYRUN", "rotated", "SET", "bill:1", 1) == "OK"


@pytest.mark.parametrize(
    "rules", [["-@write", "+@fast"], ["+@all", "-@write", "+@stream"]], ids=["fast", "stream"]
)
def test_rights_that_depend_on_their_order_come_back(make_peers, ours, follow, rules):
    (peer,) = make_peers()
    assert peer.call("ACL", "SETUSER", "quorate-migrate-prod", "on", "~*", *rules) == "OK"
    ready(follow, ours, [peer]).finish()
    assert peer.call("ACL", "DRYRUN", "quorate-migrate-prod", "XADD", "k", "*", "f", "v") == "OK"


@pytest.mark.parametrize("seen", [True, False], ids=["seen", "unseen"])
def test_a_user_that_is_set_again_gets_no_deletion_past_a_failover(make_peers, ours, follow, seen):
    old, heir = make_peers(replicas=1)
    define = ("ACL", "SETUSER", "billing", "on", ">word", "~*", "+@all")
    assert old.call(*define) == heir.call(*define) == "OK"
    migration = ready(follow, ours, [old])
    if seen:
        assert old.call(*define) == "OK"
        wait_until(lambda: old.call("ACL", "DRYRUN", "billing", "UNLINK", "bill:1") != "OK", "the lock")
        migration.finish()
        assert as_billing(old, ("UNLINK", "bill:1")) == [1]
        return
    migration.pause()
    assert old.call(*define) == "OK" and as_billing(old, ("UNLINK", "bill:1"), ("WAIT", 1, 0)) == [1, 1]
    old.kill()
    assert heir.call("REPLICAOF", "NO", "ONE") == "OK"
    migration.resume()
    wait_until(lambda: not migration.running or heir.call("EXISTS", "bill:1"), "an outcome")
    assert heir.call("EXISTS", "bill:1") == 0 and migration.wait_down() == 1


def test_accept_names_a_server_that_may_stay_locked(make_peers, ours, follow):
    primary, replica = make_peers(replicas=1)
    ready(follow, ours, [primary]).kill()
    replica.pause()
    done = quorate("accept", primary.address, check=False)
    assert done.returncode == 1 and replica.address in done.stderr and primary.call("SET", "k", 1) == "OK"


def test_a_new_user_is_locked_too_and_a_saved_lock_does_not_return(make_peers, ours, follow, folder):
    (folder / "users.acl").touch()
    (peer,) = make_peers(aclfile=folder / "users.acl")
    migration = ready(follow, ours, [peer])
    assert peer.call("ACL", "SETUSER", "billing", *BILLING) == "OK"
    wait_until(lambda: peer.call("ACL", "DRYRUN", "billing", "SET", "bill:1", 1) != "OK", "the lock")
    assert peer.call("ACL", "SAVE") == "OK"
    migration.finish()
    peer.kill()
    peer.start()
    assert as_billing(peer, ("SET", "bill:1", 1)) == ["OK"] and len(users(peer)) == 2


def test_a_migration_whose_lock_was_released_writes_no_more(make_peers, ours, follow):
    (peer,) = make_peers()
    migration = ready(follow, ours, [peer])
    quorate("accept", peer.address)
    assert ours[0].call("SET", "bill:1", 800) == "OK"
    assert migration.wait_down() == 1 and "no longer belongs to this migration" in migration.log()
    assert peer.call("INCR", "bill:1") == 901
