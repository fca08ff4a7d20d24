"""Waiting clients are sent on when their slot leaves, and a pop is answered only once it is safe."""

import contextlib
import select

import pytest
from harness import Error, key_slot, wait_until


@contextlib.contextmanager
def blocked_on(node, *command):
    before = int(node.info("clients")["blocked_clients"])
    with node.connect() as connection:
        connection.send(command)
        wait_until(lambda: int(node.info("clients")["blocked_clients"]) > before, "the client to block")
        yield connection


def hand_over(cluster, old):
    assert cluster.replicas()[0].call("CLUSTER", "FAILOVER") == "OK"
    cluster.wait_for_heir(0, old)


def pause_until_deposed(cluster, old):
    old.pause()
    cluster.wait_for_heir(0, old)


def add_a_shard(cluster, _old):
    cluster.run("reshard", cluster.address, "--shards", 2, "--yes")


@pytest.mark.parametrize("take_slot_away", [hand_over, pause_until_deposed, add_a_shard])
def test_waiting_clients_are_redirected_and_no_item_is_delivered_twice(make_cluster, take_slot_away):
    cluster = make_cluster(shards=1, spares=3 if take_slot_away is add_a_shard else 0)
    old = cluster.primary()
    # Whichever half of the slots moves, one of these goes with it.
    tags = [
        min((f"{{{n}}}" for n in range(99)), key=key_slot),
        max((f"{{{n}}}" for n in range(99)), key=key_slot),
    ]
    with contextlib.ExitStack() as stack:
        waiting = {}
        for tag in tags:
            assert old.call("XGROUP", "CREATE", f"{tag}s", "g", "$", "MKSTREAM") == "OK"
            read_group = ("XREADGROUP", "GROUP", "g", "c", "BLOCK", 0, "STREAMS", f"{tag}s", ">")
            popper = stack.enter_context(blocked_on(old, "BLPOP", f"{tag}l", 0))
            reader = stack.enter_context(blocked_on(old, *read_group))
            listener = stack.enter_context(old.connect())
            assert listener.call("SSUBSCRIBE", tag) == ["ssubscribe", tag, 1]
            waiting[tag] = popper, reader, listener, read_group

        take_slot_away(cluster, old)
        moved = [tag for tag in tags if cluster.primary(cluster.shard_of(tag)) is not old]
        assert moved
        for tag in moved:
            assert cluster.call("RPUSH", f"{tag}l", "job") == 1
            assert cluster.call("XADD", f"{tag}s", "1-1", "f", "v") == "1-1"
        old.resume()

        for tag in moved:
            popper, reader, listener, read_group = waiting[tag]
            redirect = f"MOVED {key_slot(tag)} {cluster.primary(cluster.shard_of(tag)).address}"
            assert [popper.read(), reader.read()] == [redirect, redirect]
            assert listener.read() == ["sunsubscribe", tag, 0]
            assert cluster.call("BLPOP", f"{tag}l", 0) == [f"{tag}l", "job"]
            assert cluster.call(*read_group) == [[f"{tag}s", [["1-1", ["f", "v"]]]]]
            assert cluster.call("LLEN", f"{tag}l") == 0
            assert cluster.call("XPENDING", f"{tag}s", "g")[0] == 1


def test_a_pop_is_not_answered_while_no_replica_can_confirm_it(make_cluster):
    cluster = make_cluster(shards=1)
    primary, *replicas = cluster.copies()
    with blocked_on(primary, "BLPOP", "jobs", 0) as popper, primary.connect() as pusher:
        for replica in replicas:
            replica.pause()
        pusher.send(("RPUSH", "jobs", "job"))
        if select.select([popper.socket], [], [], 0.3)[0]:
            assert isinstance(popper.read(), Error)
            return
        for replica in replicas:
            replica.resume()
        reply = popper.read()
        assert isinstance(reply, Error) or reply == ["jobs", "job"]
        if reply:
            primary.kill()
            assert cluster.call("LLEN", "jobs") == 0


def test_a_watch_does_not_survive_its_primary_losing_and_regaining_the_shard(make_cluster):
    cluster = make_cluster(shards=1)
    first = cluster.primary()
    with first.connect() as watcher:
        assert watcher.call("WATCH", "trip") == "OK"
        hand_over(cluster, first)
        assert cluster.call("SET", "trip", "cancelled") == "OK"
        cluster.wait_healthy()
        assert first.call("CLUSTER", "FAILOVER") == "OK"
        wait_until(lambda: first.call("GET", "trip") == "cancelled", "the first primary to lead again")
        assert watcher.pipeline([["MULTI"], ["SET", "trip", "started"], ["EXEC"]]) == ["OK", "QUEUED", None]


@pytest.mark.parametrize("through_gateway", [False, True])
def test_a_consumer_that_finds_nothing_fails_no_watch(make_cluster, through_gateway):
    cluster = make_cluster(shards=1, replicas=0)
    server = cluster.add_gateway() if through_gateway else cluster.primary()
    append = ("XADD", "trip", "*", "stop", 1)

    def poll(consumer):
        return ("XREADGROUP", "GROUP", "billing", consumer, "STREAMS", "trip", ">")

    with server.connect() as producer, server.connect() as other:
        assert producer.call("XGROUP", "CREATE", "trip", "billing", "$", "MKSTREAM") == "OK"
        assert producer.call("WATCH", "trip") == "OK"
        assert other.call(*poll("first")) is None
        assert producer.pipeline([("MULTI",), append, ("EXEC",)])[2] is not None
        assert other.call(*poll("first"))
        # A change counts even if it shares its entry with a poll.
        assert producer.call("WATCH", "trip") == "OK"
        assert other.pipeline([("MULTI",), poll("second"), append, ("EXEC",)])[3][0] is None
        assert producer.pipeline([("MULTI",), append, ("EXEC",)])[2] is None


def test_a_primary_that_is_cut_off_sends_its_waiting_clients_away(make_cluster):
    cluster = make_cluster(shards=1)
    primary, *replicas = cluster.copies()
    with (
        blocked_on(primary, "BLPOP", "jobs", 0) as popper,
        blocked_on(primary, "XREAD", "BLOCK", 0, "STREAMS", "events", "$") as reader,
        primary.connect() as listener,
    ):
        assert listener.call("SSUBSCRIBE", "news") == ["ssubscribe", "news", 1]
        for replica in replicas:
            replica.pause()
        for waiting in popper, reader:
            reply = waiting.read()
            assert reply.code == "MOVED"
            assert reply.split()[-1] in [replica.address for replica in replicas]
        assert listener.read() == ["sunsubscribe", "news", 0]
