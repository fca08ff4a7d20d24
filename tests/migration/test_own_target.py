"""A migration's target belongs to the migration until the cut-over, or until an operator accepts it."""

import signal
import struct

import pytest
from datasets import LIBRARY, Client, assert_same, primaries, writing
from harness import Error, key_in, key_slot, quorate, wait_until
from migrations import deny_acls, load_library, migrate, peek, ready, token_at

REQUESTS = [
    ("SET", "wallet", 1),
    ("DEL", "wallet"),
    ("GET", "wallet"),
    ("EVAL", "return redis.call('get', 'wallet')", 0),
    ("SCAN", 0),
    ("FLUSHALL",),
    ("FUNCTION", "FLUSH"),
]


def withheld(reply):
    return isinstance(reply, Error) and reply.code == "TRYAGAIN" and "quorate accept" in reply


def assert_withheld(cluster):
    """Every shard refuses a key of each of its ranges. None may ever answer, even while primaries change."""

    def refused(slots):
        replies = [node.call("GET", key_in([slots])) for node in cluster.nodes if node.running]
        assert all(isinstance(reply, Error) for reply in replies), replies
        return any(map(withheld, replies))

    for first in range(0, 16384, 2048):
        wait_until(lambda first=first: refused([first, first + 2047]), f"a refusal of slot {first}")


def test_other_clients_are_refused_until_the_cut_over(make_peers, make_cluster, follow):
    (peer,), cluster = make_peers(), make_cluster(shards=1)
    gateway, primary = cluster.add_gateway(hold_time=0.1), cluster.primary()
    with primary.connect() as consumer:
        consumer.send(("BLPOP", "jobs", 0))
        wait_until(lambda: primary.info("clients")["blocked_clients"] == "1", "the consumer to wait")
        Client([peer]).fill([("SET", "wallet", 900), ("RPUSH", "jobs", "first")])
        migration = ready(follow, [peer], [gateway])
        assert withheld(consumer.read())
    for server in (primary, gateway):
        assert [request for request in REQUESTS if not withheld(server.call(*request))] == []
    with next(node for node in cluster.nodes if node is not primary).connect() as replica:
        assert isinstance(replica.pipeline([("READONLY",), ("GET", "wallet")])[1], Error)
    assert isinstance(gateway.call("QUORATE", "HOLD", "JOIN", token := token_at(primary)), Error)
    assert peek(primary, "SET", "wallet", 1).code == "NOMIGRATION"
    wait_until(lambda: "quorate accept" in quorate("status", primary.address, check=False).stdout)

    migration.finish()
    assert peek(primary, "SET", "wallet", "late", token=token).code == "NOMIGRATION"
    assert_same([peer], cluster.nodes, at_least=2)
    assert gateway.call("DECR", "wallet") == 899
    cluster.wait_healthy()


def test_the_hold_outlasts_a_failover_a_restart_and_reshardings(make_peers, make_cluster, follow):
    peers, cluster = make_peers(), make_cluster(shards=2, replicas=1)
    with writing(peers) as writer:
        migration = ready(follow, peers, cluster.nodes)
        for shards in (1, 2):
            cluster.run("reshard", cluster.address, "--shards", shards, "--yes")
            assert_withheld(cluster)
            writer.wait_for(300)
        (old := cluster.primary(0)).kill()
        assert_withheld(cluster)
        old.start()
        cluster.stop()
        cluster.start()
        assert_withheld(cluster)
        writer.wait_for(300)
    migration.wait_ready()
    migration.finish()
    assert_same(peers, cluster.nodes, at_least=100)


@pytest.mark.parametrize("dies", ["source", "tool"])
def test_with_no_cut_over_the_data_waits_for_an_operator(make_peers, make_cluster, follow, dies):
    (peer,), cluster = make_peers(), make_cluster(shards=2, replicas=0)
    peer.call("SET", "wallet", 900)
    migration = ready(follow, [peer], cluster.nodes, "--timeout", "1")
    (peer if dies == "source" else migration).kill()
    assert migration.wait_down() != 0
    assert dies == "tool" or f"quorate accept {cluster.nodes[0].address}" in migration.log()
    assert_withheld(cluster)
    if dies == "tool":
        migrate([peer], cluster.nodes, "--compare")
        assert_withheld(cluster)
    assert "Slots 0-16383 are served" in quorate("accept", cluster.add_gateway().address).stdout
    assert cluster.call("DECR", "wallet") == 899
    assert "No migration holds" in quorate("accept", cluster.address).stdout


def test_only_replace_deletes_what_a_migration_has_left_and_never_what_was_served(
    make_peers, make_cluster, follow
):
    (peer,), cluster = make_peers(), make_cluster(shards=2, replicas=0)
    peer.call("SET", "old", 1)
    load_library([peer], 1)
    ready(follow, [peer], cluster.nodes).kill()
    peer.call("RENAME", "old", "new")
    load_library([peer], 2)
    assert "add --replace" in migrate([peer], cluster.nodes, check=False).stderr
    migrate([peer], cluster.nodes, "--replace")
    assert_same([peer], cluster.nodes, at_least=2)
    assert "must be empty" in migrate([peer], cluster.nodes, "--replace", check=False).stderr
    for node in primaries(cluster.nodes):
        if node.call("DBSIZE"):
            ticket = node.call("QUORATE", "IMPORT", "OPEN")[0]
            assert "holds 1 keys" in node.call("QUORATE", "IMPORT", "HOLD", ticket, "token", "REPLACE")
    assert cluster.call("GET", "new") == "1"


def test_replace_deletes_the_libraries_that_a_migration_has_left(make_peers, make_cluster, follow):
    (peer,), cluster = make_peers(), make_cluster(shards=2, replicas=0)
    load_library([peer], 1)
    ready(follow, [peer], cluster.nodes).kill()
    peer.call("FUNCTION", "FLUSH")
    assert peer.call("FUNCTION", "LOAD", (LIBRARY % 2).replace("fares", "renamed")) == "renamed"
    assert "Nothing was changed" in migrate([peer], cluster.nodes, check=False).stderr
    migrate([peer], cluster.nodes, "--replace")
    assert_same([peer], cluster.nodes, at_least=1)


def test_a_migration_that_was_accepted_neither_writes_nor_cuts_over(make_peers, make_cluster, follow):
    (peer,), cluster = make_peers(), make_cluster(shards=1, replicas=0)
    migration = ready(follow, [peer], cluster.nodes)
    quorate("accept", cluster.address)
    assert cluster.call("SET", "wallet", "theirs") == "OK"
    migration.signal(signal.SIGINT)
    migration.wait_for("(?s)No cut-over: slots 0-16383 of the target no longer belong.*Still following")
    assert peer.call("SET", "wallet", "ours") == "OK"
    assert migration.wait_down() == 1 and cluster.call("GET", "wallet") == "theirs"


def test_a_backup_refuses_a_held_target_and_only_replace_restores_over_it(
    make_peers, make_cluster, follow, folder
):
    (peer,), cluster = make_peers(), make_cluster(shards=1, replicas=0)
    cluster.call("SET", "saved", 1)
    quorate("backup", cluster.address, folder / "backup")
    cluster.call("FLUSHALL")
    ready(follow, [peer], cluster.nodes).kill()
    assert withheld(cluster.primary().call("QUORATE", "EXPORT"))
    connections = int(cluster.primary().info()["total_connections_received"])
    assert "A migration" in quorate("backup", cluster.address, folder / "other", check=False).stderr
    assert int(cluster.primary().info()["total_connections_received"]) < connections + 20
    assert (
        "A migration holds"
        in quorate("restore", cluster.address, folder / "backup", "--yes", check=False).stderr
    )
    quorate("restore", cluster.address, folder / "backup", "--replace", "--yes")
    assert cluster.call("GET", "saved") == "1"


@pytest.mark.parametrize("peer_shards", [0, 2])
@pytest.mark.parametrize(
    "stray",
    [("DEL", "{k}wallet"), ("XREADGROUP", "GROUP", "g", "c", "STREAMS", "{k}jobs", ">")],
    ids=lambda s: s[0],
)
def test_a_stray_write_at_redis_fails_the_cut_over(make_peers, make_cluster, follow, peer_shards, stray):
    ours, peers = make_cluster(shards=1, replicas=0).nodes, make_peers(peer_shards)
    Client(ours).fill(
        [
            ("SET", "{k}wallet", 900),
            ("XADD", "{k}jobs", "1-1", "f", "v"),
            ("XGROUP", "CREATE", "{k}jobs", "g", 0),
        ]
    )
    deny_acls(peers)
    migration = ready(follow, ours, peers)
    Client(peers).fill([stray])
    migration.signal(signal.SIGINT)
    migration.wait_for(
        f"(?s)No cut-over: another client has written to slots .*{stray[0].lower()}.*Still following"
    )
    migration.wait_for(r'Problem: the key "\{k\}(wallet|jobs)"')
    assert ours[0].call("SET", "{k}wallet", 800) == "OK"
    assert migration.terminate() == 1


def test_readers_of_a_redis_target_and_a_reset_of_its_counts_are_no_strays(make_peers, make_cluster, follow):
    ours, (peer,) = make_cluster(shards=1, replicas=0).nodes, make_peers()
    ours[0].call("SET", "wallet", 900)
    deny_acls([peer])
    migration = ready(follow, ours, [peer])
    assert peer.call("GET", "wallet") == "900" and peer.call("LPUSH", "wallet", 1).code == "WRONGTYPE"
    peer.call("CONFIG", "RESETSTAT")
    migration.signal(signal.SIGINT)
    wait_until(lambda: not migration.running or "Still following" in migration.log(), "an outcome")
    if migration.running:  # Unless an inspection came first, the target is compared again now.
        migration.wait_for("(?s)Still following.*Ready for")
        migration.signal(signal.SIGINT)
    assert migration.wait_down() == 0 and "another client" not in migration.log()


def test_a_stray_write_that_a_reset_of_the_counts_hides_is_found(make_peers, make_cluster, follow):
    ours, (peer,) = make_cluster(shards=1, replicas=0).nodes, make_peers()
    ours[0].call("SET", "wallet", 900)
    deny_acls([peer])
    migration = ready(follow, ours, [peer])
    with peer.connect() as connection:
        connection.pipeline([("SET", "wallet", 1), ("CONFIG", "RESETSTAT")])
    migration.signal(signal.SIGINT)
    migration.wait_for('Problem: the key "wallet" has another value')
    assert migration.terminate() == 1 and ours[0].call("SET", "wallet", 800) == "OK"


def test_a_keys_problem_ends_with_a_flush_of_the_source(make_peers, make_cluster, follow):
    (node,), (peer,) = make_cluster(shards=1, replicas=0).nodes, make_peers()
    assert node.call("SET", "wallet", 900) == "OK"
    deny_acls([peer])
    migration = ready(follow, [node], [peer])
    with peer.connect() as connection:
        connection.pipeline([("MULTI",), ("DEL", "wallet"), ("CONFIG", "RESETSTAT"), ("EXEC",)])
    migration.wait_for('Problem: the key "wallet"')
    assert node.call("FLUSHALL") == "OK"
    migration.wait_for("(?s)many keys changed.*Ready for")
    migration.finish()


def test_replace_deletes_before_it_takes_over_since_an_heir_may_get_only_the_start(make_cluster):
    with make_cluster(shards=1, replicas=0).primary().connect() as node:

        def hold(*words):
            assert node.call("QUORATE", "IMPORT", "HOLD", node.call("QUORATE", "IMPORT", "OPEN")[0], *words)

        node.call("QUORATE", "EXPORT", "CHANGES")
        hold("earlier")
        assert node.pipeline([("QUORATE", "HOLD", "JOIN", "earlier"), ("SET", "old", 1)]) == ["OK", "OK"]
        hold("later", "REPLACE")
        node.call("QUORATE", "HOLD", "RELEASE", "later")
        stream = node.call("QUORATE", "EXPORT")[2].encode(errors="surrogateescape")
    drop = struct.pack("<IHBB", 2, key_slot("old"), 1, 0)
    assert stream.index(drop) < stream.index(b"later")
