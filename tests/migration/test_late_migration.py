"""A migration that was out of touch undoes nothing that a later one, or the target's clients, have done."""

import contextlib
import signal
import socket
import threading

import pytest
from harness import QUORATE, Error, quorate, wait_until
from harness.process import Process
from migrations import both_ways, deny_acls, ready, sides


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
@pytest.mark.parametrize("expiring", [False, True], ids=["permanent", "expiring"])
def test_a_failover_of_the_target_hides_no_stray_write(
    make_peers, make_cluster, follow, dies, stray, expiring
):
    ours, (old, heir) = make_cluster(shards=1, replicas=0).nodes, make_peers(replicas=1)
    assert ours[0].call("SET", "wallet", 100) == "OK"
    assert not expiring or ours[0].call("SET", "hold", 1, "EX", 59) == "OK"
    deny_acls([old, heir])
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


@pytest.mark.parametrize("locked", [True, False], ids=["locked", "no-acls"])
def test_a_deletion_that_a_failover_lost_excuses_no_stray_one(make_peers, make_cluster, follow, locked):
    ours, (old, heir) = make_cluster(shards=1, replicas=0).nodes, make_peers(replicas=1)
    assert ours[0].call("MSET", "{k}wallet", 100, "{k}hold", 1) == "OK"
    deny_acls([] if locked else [old, heir])
    migration = ready(follow, ours, [old])
    migration.pause()
    with old.connect() as connection:
        unlinked, _ = connection.pipeline([("UNLINK", "{k}wallet"), ("WAIT", 1, 0)])
    old.kill()
    assert ours[0].call("DEL", "{k}hold") == 1 and heir.call("REPLICAOF", "NO", "ONE") == "OK"
    migration.resume()
    if locked:
        assert unlinked.code == heir.call("UNLINK", "{k}wallet").code == "NOPERM"
        wait_until(lambda: heir.call("EXISTS", "{k}hold") == 0, "the deletion")
        wait_until(lambda: migration.log().count("Ready for") > migration.log().count("No longer ready"))
        migration.finish()
        assert heir.call("INCR", "{k}wallet") == 101
    else:
        wait_until(lambda: not migration.running or heir.call("EXISTS", "{k}wallet"), "an outcome")
        assert unlinked == 1 and heir.call("EXISTS", "{k}wallet") == 0
        assert migration.wait_down() == 1 and "failed over" in migration.log()


def test_a_copy_that_a_failover_lost_excuses_no_stray_write(make_peers, make_cluster, follow):
    ours, (old, heir) = make_cluster(shards=1, replicas=0).nodes, make_peers(replicas=1)
    deny_acls([old, heir])
    assert ours[0].call("SET", "wallet", 100) == "OK"
    migration = ready(follow, ours, [old])
    migration.pause()
    with old.connect() as connection:
        assert connection.pipeline([("SET", "wallet", 250), ("WAIT", 1, 0)]) == ["OK", 1]
    old.kill()
    assert ours[0].call("SET", "hold", 1) == heir.call("REPLICAOF", "NO", "ONE") == "OK"
    migration.resume()
    wait_until(lambda: not migration.running or heir.call("GET", "wallet") != "250", "an outcome")
    assert heir.call("GET", "wallet") == "250" and "with set" in migration.log()


def test_a_target_that_restarts_with_its_keys_is_left_alone(make_peers, make_cluster, follow):
    ours, (peer,) = make_cluster(shards=1, replicas=0).nodes, make_peers()
    migration = ready(follow, ours, [peer])
    migration.pause()
    assert peer.call("ACL", "SETUSER", "default", "+set") == "OK"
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


class SlowPath:
    """A way to a server, on which each change of a setting waits until `passes` is set."""

    def __init__(self, server):
        self.held, self.passes, self.settled = threading.Event(), threading.Event(), threading.Event()
        self.sockets = [socket.create_server((server.host, 0))]
        self.address = f"{server.host}:{self.sockets[0].getsockname()[1]}"
        threading.Thread(target=self.accept, args=[server], daemon=True).start()

    def accept(self, server):
        with contextlib.suppress(OSError):
            while True:
                ends = [self.sockets[0].accept()[0], socket.create_connection((server.host, server.port))]
                self.sockets += ends
                delayed = threading.Event()
                for carry in self.carry_requests, self.carry_replies:
                    threading.Thread(target=carry, args=[*ends, delayed], daemon=True).start()

    def carry_requests(self, client, server, delayed):
        with contextlib.suppress(OSError):
            while data := client.recv(65536):
                if b"CONFIG\r\n$3\r\nSET" in data:
                    delayed.set()
                    self.held.set()
                    self.passes.wait()
                server.sendall(data)

    def carry_replies(self, client, server, delayed):
        with contextlib.suppress(OSError):
            while (data := server.recv(65536)) and not delayed.is_set():
                client.sendall(data)
        if delayed.is_set():  # The server has answered that request, or never will.
            self.settled.set()

    def close(self):
        self.passes.set()
        for each in self.sockets:
            with contextlib.suppress(OSError), each:
                each.shutdown(socket.SHUT_RDWR)


@pytest.mark.parametrize("step", ["check", "lifting"])
def test_a_request_that_arrives_late_lifts_no_later_fence(make_peers, make_cluster, follow, folder, step):
    (peer,), ours = make_peers(), make_cluster(shards=1, replicas=0).nodes
    with contextlib.closing(SlowPath(peer)) as path, contextlib.ExitStack() as cleanup:
        if step == "check":
            assert peer.call("ACL", "SETUSER", "default", "-client") == "OK"
            late = follow([path], ours)
        else:
            ready(follow, [peer], ours).finish()
            late = Process(folder / "unfence.log")
            late.spawn([QUORATE, "unfence", path.address])
            cleanup.callback(late.kill)
        assert path.held.wait(60), late.log()
        late.pause()
        ready(follow, [peer], ours, "--replace").finish()
        path.passes.set()
        assert path.settled.wait(60)
        assert isinstance(peer.call("SET", "wallet", 250), Error)


def test_a_source_that_was_fenced_before_needs_the_right_to_cut_that_run_off(
    make_peers, make_cluster, follow
):
    (peer,), ours = make_peers(), make_cluster(shards=1, replicas=0).nodes
    title = peer.call("CONFIG", "GET", "proc-title-template")
    assert peer.call("ACL", "SETUSER", "default", "-client") == "OK"
    ready(follow, [peer], ours).finish()
    for _ in ("fenced", "unfenced"):
        later = follow([peer], ours, "--replace")
        later.wait_for("fenced before.*CLIENT KILL")
        assert later.terminate() == 1
        quorate("unfence", peer.address)
        assert peer.call("ACL", "SETUSER", "default", "+client|list") == "OK"
    assert peer.call("SET", "wallet", 250) == peer.call("ACL", "SETUSER", "default", "+client") == "OK"
    ready(follow, [peer], ours, "--replace").finish()
    quorate("unfence", peer.address)
    assert peer.call("CONFIG", "GET", "proc-title-template") == title
