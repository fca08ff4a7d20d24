"""The cut-over leaves no write behind on the source, and none can be made there afterwards."""

import contextlib
import signal
import subprocess
import threading

import pytest
from datasets import assert_same, primaries
from harness import Error, Peer, quorate, wait_until
from migrations import both_ways, migrate, peek, ready, sides

WRITES = [
    ("SET", "key", "late"),
    ("DEL", "key"),
    ("EVAL", "return redis.call('set', KEYS[1], 'late')", 1, "key"),
    ("FLUSHALL",),
]


@contextlib.contextmanager
def hang_ups(disposition):
    """Processes that start meanwhile inherit this, whether or not the tests run under nohup."""
    usual = signal.signal(signal.SIGHUP, disposition)
    try:
        yield
    finally:
        signal.signal(signal.SIGHUP, usual)


def owner(servers):
    return next(each for each in primaries(servers) if not isinstance(each.call("GET", "key"), Error))


def assert_fenced(servers):
    server = owner(servers)
    assert all(isinstance(server.call(*write), Error) for write in WRITES)
    with server.connect() as connection:
        assert isinstance(connection.pipeline([("MULTI",), WRITES[0], ("EXEC",)])[-1], Error)
    assert server.call("GET", "key") == "early"


def promote_replica(servers):
    old = owner(servers)
    heir = next(each for each in servers if each.info("replication").get("master_port") == str(old.port))
    wait_until(lambda: heir.call("DBSIZE") == old.call("DBSIZE"), "the replica to catch up")
    old.kill()
    if isinstance(heir, Peer):
        clustered = heir.info("cluster")["cluster_enabled"] == "1"
        heir.call(*(("CLUSTER", "FAILOVER", "TAKEOVER") if clustered else ("REPLICAOF", "NO", "ONE")))
    return wait_until(
        lambda: (
            owner(servers) if any(each.call("GET", "key") == "early" for each in primaries(servers)) else None
        )
    )


@pytest.mark.parametrize(
    "inward, peer_shards", [(True, 0), (True, 2), (False, 0)], ids=["alone", "cluster", "out"]
)
def test_a_cut_over_under_writes_has_each_that_was_acknowledged(
    make_peers, make_cluster, follow, inward, peer_shards
):
    source, target = sides(inward, make_peers(peer_shards, replicas=1), make_cluster(shards=1))
    server, counts = owner(source), []
    assert server.call("SET", "key", "early") == "OK"

    def count():
        with server.connect() as connection:
            while not isinstance(reply := connection.call("INCR", "{key}count"), Error):
                counts.append(reply)

    writer = threading.Thread(target=count, daemon=True)
    writer.start()
    migration = ready(follow, source, target)
    migration.finish()
    writer.join(30)
    assert not writer.is_alive() and owner(target).call("GET", "{key}count") == str(counts[-1])
    assert_fenced(source)
    heir = promote_replica(source)
    assert_fenced(source)
    assert "quorate unfence" in migration.log()
    done = quorate("unfence", heir.address, check=False)
    # Only a Redis or Valkey cluster still lists the dead primary, which keeps its fence.
    assert (done.returncode, server.address in done.stderr) == (bool(peer_shards),) * 2
    assert wait_until(lambda: heir.call("SET", "key", "again") == "OK")


def test_writes_that_a_pause_has_parked_are_refused(make_peers, make_cluster, follow):
    (peer,), ours = make_peers(), make_cluster(shards=1, replicas=0).nodes
    migration = ready(follow, [peer], ours)
    peer.call("CLIENT", "PAUSE", 60000, "WRITE")
    with peer.connect() as client:
        client.send(("SET", "hold", "stranded"))
        wait_until(lambda: peer.info("clients")["blocked_clients"] == "1", "the write to be parked")
        migration.finish()
        peer.call("CLIENT", "UNPAUSE")
        assert client.read().code == "NOREPLICAS"


@pytest.mark.parametrize("lag, number", [(7, "1000000"), (0, "2000000")])
def test_the_fences_number_is_the_one_that_earlier_releases_undo(
    make_peers, make_cluster, follow, lag, number
):
    (peer,), ours = make_peers(min_replicas_max_lag=lag), make_cluster(shards=1, replicas=0).nodes
    before = sorted(peer.call("CONFIG", "GET", "*"))
    for _ in range(2):
        ready(follow, [peer], ours).finish()
        assert peer.call("CONFIG", "GET", "min-replicas-to-write")[1] == number
    quorate("unfence", peer.address)
    assert sorted(peer.call("CONFIG", "GET", "*")) == before


def test_the_fence_outlasts_a_restart_and_unfence_brings_back_the_settings(make_peers, make_cluster, follow):
    (peer,), cluster = make_peers(min_replicas_max_lag=0, min_replicas_to_write=2), make_cluster(shards=1)
    peer.kill()
    (peer.dir / "redis.conf").write_text("min-replicas-max-lag 0\nmin-replicas-to-write 2\n")
    del peer.settings["min_replicas_max_lag"], peer.settings["min_replicas_to_write"]
    program, *options = peer.command()
    peer.command = lambda: [program, str(peer.dir / "redis.conf"), *options]
    peer.start()

    def restart():
        peer.kill()
        peer.start()

    ready(follow, [peer], cluster.nodes).finish()
    restart()
    assert peer.call("SET", "key", 1).code == "NOREPLICAS"
    assert "quorate unfence" in migrate(cluster.nodes, [peer], check=False).stderr
    quorate("unfence", peer.address)
    restart()
    assert (
        peer.call("CONFIG", "GET", "min-replicas-to-write")[1] == "2" and peer.call("SET", "key", 1) == "OK"
    )

    peer.call("FLUSHALL")
    gateway = cluster.add_gateway()
    ready(follow, cluster.nodes, [peer]).finish()
    cluster.kill()
    cluster.start()
    cluster.wait_healthy()
    assert "read-only" in cluster.call("SET", "key", 1) and "read-only" in gateway.call("SET", "key", 1)
    quorate("unfence", gateway.address)
    assert gateway.call("SET", "key", 1) == "OK"


def test_a_source_that_cannot_be_fenced_is_named_before_the_cut_over(make_peers, make_cluster, follow):
    (peer, replica), ours = make_peers(replicas=1), make_cluster(shards=1, replicas=0).nodes
    replica.call("ACL", "SETUSER", "default", "-config|set")
    migration = follow([peer], ours)
    migration.wait_for(f"Problem: the source cannot be made to refuse writes.*{replica.address}")
    migration.signal(signal.SIGINT)
    migration.wait_for("Still following")
    assert "Ready" not in migration.log() and peer.call("SET", "key", 1) == "OK"
    migration.kill()

    ready(follow, [peer], ours, "--no-fence", "--replace").finish()
    assert peer.call("SET", "key", 2) == "OK"


@both_ways
@pytest.mark.parametrize("number", [signal.SIGHUP, signal.SIGTERM])
def test_a_machines_signal_does_not_take_the_source_out_of_service(
    make_peers, make_cluster, follow, inward, number
):
    source, target = sides(inward, make_peers(), make_cluster(shards=1, replicas=0))
    with hang_ups(signal.SIG_DFL):
        migration = ready(follow, source, target)
    migration.signal(number)
    assert migration.wait_down() == 1 and source[0].call("SET", "key", 1) == "OK"


@both_ways
def test_two_primaries_hold_up_the_cut_over_until_one_follows_the_other(
    make_peers, make_cluster, follow, inward
):
    old, new = peers = make_peers(replicas=1)
    source, target = sides(inward, peers, make_cluster(shards=1, replicas=0))
    migration = ready(follow, source, target)
    new.call("REPLICAOF", "NO", "ONE")
    writer = new if inward else source[0]
    with writer.connect() as connection:
        connection.pipeline(("SET", f"new:{n}", n) for n in range(1000))
    migration.signal(signal.SIGINT)
    migration.wait_for("(?s)No cut-over: 2 servers act as primaries.*Still following")
    assert writer.call("SET", "more", 1) == "OK"
    old.follow(new)
    migration.wait_ready()
    migration.finish()
    assert_same(source, target, at_least=1001)


@pytest.fixture
def watch(folder, ports):
    """watch(peers) gives a Sentinel that knows the primary and its replica."""
    with contextlib.ExitStack() as cleanup:

        def start(peers):
            sentinel = Peer(peers[0].program, folder, ports.take())
            settings = folder / "sentinel.conf"
            settings.write_text(
                f"port {sentinel.port}\nbind 127.0.0.1\nsentinel monitor main 127.0.0.1 {peers[0].port} 1\n"
            )
            sentinel.command = lambda: [sentinel.program, str(settings), "--sentinel"]
            cleanup.callback(sentinel.kill)
            sentinel.start()
            wait_until(lambda: sentinel.call("SENTINEL", "REPLICAS", "main"), "Sentinel to know the replica")
            return sentinel

        yield start


@pytest.mark.parametrize("before_the_start", [False, True], ids=["while-following", "just-before"])
def test_follows_a_failover_by_sentinel(make_peers, make_cluster, follow, watch, before_the_start):
    (old, new), ours = make_peers(replicas=1), make_cluster(shards=1, replicas=0).nodes
    sentinel = watch([old, new])
    migration = None if before_the_start else ready(follow, [old], ours)
    wait_until(lambda: sentinel.call("SENTINEL", "FAILOVER", "main") == "OK", "the failover")
    wait_until(lambda: sentinel.call("SENTINEL", "GET-MASTER-ADDR-BY-NAME", "main")[1] == str(new.port))
    with new.connect() as connection:
        connection.pipeline(("SET", f"new:{n}", n) for n in range(1000))
    if before_the_start:
        migration = ready(follow, [old], ours)
    migration.signal(signal.SIGINT)
    wait_until(lambda: not migration.running or "Still following" in migration.log(), "an outcome")
    if migration.running:
        wait_until(lambda: old.call("ROLE")[0] == "slave", "Sentinel to demote the old primary")
        migration.wait_ready()
    migration.finish()
    assert ours[0].call("DBSIZE") == 1000 and new.call("SET", "late", 1).code == "NOREPLICAS"


SLOW_SYNC = """
#include <sys/syscall.h>
#include <unistd.h>
int fsync(int file) { return usleep(1000000), syscall(SYS_fsync, file); }
"""


def restart_with_file(source, folder, preloaded=""):
    """Gives it a configuration file, and this C code in place of the library's."""
    source.kill()
    shim = folder / "shim.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", shim], input=preloaded, text=True, check=True)
    (folder / "source.conf").touch()
    program, *options = source.command()
    source.spawn([program, folder / "source.conf", *options], {"LD_PRELOAD": str(shim)})
    wait_until(lambda: source.call("PING"))


def test_nothing_reaches_the_target_once_the_clients_are_sent_there(make_peers, make_cluster, follow, folder):
    """Keys go on expiring at the source, which is slow to save its fence."""
    (source,) = make_peers()
    restart_with_file(source, folder, SLOW_SYNC)
    target = make_cluster(shards=1, replicas=0).nodes[0]
    migration = ready(follow, [source], [target])
    holds = [f"hold:{n}" for n in range(500)]
    with source.connect() as client:
        client.pipeline([("SET", hold, "old", "PX", 100 + 10 * n) for n, hold in enumerate(holds)])
    migration.signal(signal.SIGINT)
    wait_until(lambda: "Send the clients there now" in migration.log())
    with target.connect() as client:
        assert set(client.pipeline([("SET", hold, "renewed") for hold in holds])) == {"OK"}
        assert migration.wait_down() == 0
        assert set(client.pipeline([("GET", hold) for hold in holds])) == {"renewed"}


def test_a_hang_up_is_ignored_under_nohup(make_peers, make_cluster, follow):
    source, target = make_peers(), make_cluster(shards=1, replicas=0).nodes
    with hang_ups(signal.SIG_IGN):
        migration = ready(follow, source, target)
    migration.signal(signal.SIGHUP)
    migration.wait_ready()
    migration.finish()


def test_a_source_that_dies_before_its_fence_is_saved_fails_the_cut_over(
    make_peers, make_cluster, follow, folder
):
    (source,), target = make_peers(), make_cluster(shards=1, replicas=0).nodes[0]
    restart_with_file(source, folder, "#include <unistd.h>\nint fsync(int file) { _exit(1); }")
    migration = ready(follow, [source], [target])
    migration.signal(signal.SIGINT)
    source.wait_down()
    wait_until(lambda: not migration.running or "Still following" in migration.log(), "an outcome")
    assert migration.running, migration.log()

    restart_with_file(source, folder)
    assert source.call("SET", "key", "late") == "OK"
    wait_until(lambda: peek(target, "GET", "key") == "late")
    migration.wait_ready()
    migration.finish()
    restart_with_file(source, folder)
    assert source.call("SET", "key", "lost").code == "NOREPLICAS"


DIES_AFTER_ITS_SAVE = """
#include <fcntl.h>
#include <sys/syscall.h>
#include <unistd.h>
int rename(const char* from, const char* to) { syscall(SYS_renameat2, AT_FDCWD, from, AT_FDCWD, to, 0), _exit(1); }
"""


def test_a_fence_that_a_failed_cut_over_left_is_lifted_when_its_server_returns(
    make_peers, make_cluster, follow, folder
):
    (source,), target = make_peers(), make_cluster(shards=1, replicas=0).nodes[0]
    restart_with_file(source, folder, DIES_AFTER_ITS_SAVE)
    migration = ready(follow, [source], [target])
    migration.signal(signal.SIGINT)
    migration.wait_for("(?s)may still refuse writes.*Still following")
    assert "min-replicas-to-write" in (folder / "source.conf").read_text()
    restart_with_file(source, folder)
    wait_until(lambda: source.call("SET", "key", "late") == "OK", "the fence to be lifted")
    assert "as it was" not in migration.log()
