"""Through a gateway, a confirmation or a refusal says what has really become of a client's writes."""

import contextlib
import os
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import wait_until


def test_wait_is_asked_again_at_the_new_primary(make_cluster):
    cluster = make_cluster(shards=1)

    def hand_over():
        for _ in range(12):
            heir = cluster.replicas()[0]
            wait_until(lambda heir=heir: heir.call("CLUSTER", "FAILOVER") == "OK", "a hand-over")
            cluster.wait_healthy()

    with cluster.add_gateway().connect() as client, ThreadPoolExecutor() as pool:
        assert client.call("SET", "k", 1) == "OK"
        handing = pool.submit(hand_over)
        while not handing.done():
            assert client.pipeline([("WAIT", 2, 0), ("WAITAOF", 1, 2, 0)] * 10) == [2, [1, 2]] * 10
        handing.result()


def test_wait_waits_for_a_primary_that_does_not_lead_yet(make_cluster):
    cluster = make_cluster(shards=1, hold_time=100)
    gateway, (primary, *replicas) = cluster.add_gateway(hold_time=60), cluster.copies()
    with gateway.connect(60) as client:
        assert client.call("SET", "k", 1) == "OK"
        gateway.pause()
        cluster.stop()
        primary.start()
        client.send(("WAIT", 2, 0))
        gateway.resume()
        wait_until(lambda: "cmdstat_wait" in primary.info(), "the node to be asked")
        cluster.start(replicas)
        assert client.read() == 2


def test_waitaof_vouches_for_no_write_that_a_recovery_may_have_taken(make_cluster):
    cluster = make_cluster(shards=1, ack_after="memory")
    gateway = cluster.add_gateway()
    with gateway.connect() as covered, gateway.connect() as exposed:
        assert covered.pipeline([("SET", "a", 1), ("WAITAOF", 1, 2, 0)]) == ["OK", [1, 2]]
        assert exposed.call("SET", "b", 1) == "OK"
        cluster.kill()
        for node in cluster.nodes:
            node.drop_shared_memory()
        cluster.start()

        def recovered():
            cluster.run("recover", cluster.address, "--yes", check=False)
            return cluster.status()["state"] == "ok"

        wait_until(recovered, "the shard to be recovered")
        cluster.wait_healthy()
        assert exposed.pipeline([("WAITAOF", 1, 2, 0)] * 2) == [[0, 0]] * 2
        assert exposed.pipeline([("SET", "b", 1), ("WAITAOF", 1, 2, 0)]) == ["OK", [1, 2]]
        assert covered.call("WAITAOF", 1, 2, 0) == [1, 2]


def test_a_shard_that_refuses_writes_answers_reads_and_repeats(make_cluster):
    cluster = make_cluster(shards=3)
    once = ("ONCE", "{a}token", 600_000, "DECRBY", "{a}balance", 250)
    with cluster.add_gateway(hold_time=3).connect() as client:
        assert client.call(*once) == -250
        client.pipeline([("GET", "k")] * 100)  # After small replies, a read before a write goes as a write.
        primary = cluster.primary(cluster.shard_of("a"))
        cluster.kill([node for shard in range(3) for node in cluster.replicas(shard)])
        wait_until(lambda: "NOREPLICAS" in primary.call("SET", "a", 1), "the shard to refuse writes")
        for _ in range(2):
            before, write, after = client.pipeline([("GET", "{a}k"), ("SET", "{a}k", 1), ("GET", "{a}k")])
            assert (before, write.code, after) == (None, "NOREPLICAS", None)
            assert client.call(*once) == -250


@pytest.mark.parametrize("direct", [False, True])
def test_a_closed_client_with_a_long_pipeline_behind_its_pop_takes_nothing(make_cluster, direct):
    cluster = make_cluster(shards=1, replicas=0)
    gateway, node = cluster.add_gateway(), cluster.primary()
    with (node if direct else gateway).connect() as worker:
        worker.send(("BLPOP", "jobs", 0), *[("SET", "k", "x" * 100_000)] * 12)
        wait_until(lambda: node.info()["blocked_clients"] == "1", "a blocked client")
    wait_until(lambda: node.info()["blocked_clients"] == "0", "the wait to end", 15)
    assert gateway.call("RPUSH", "jobs", "job") == 1 == gateway.call("LLEN", "jobs")


def test_a_gateway_with_a_unix_socket_does_without_io_uring(make_cluster, folder):
    gateway = make_cluster(shards=1, replicas=0).add_gateway(unix_socket=folder / "socket")
    targets = []
    for entry in os.scandir(f"/proc/{gateway.pid}/fd"):
        with contextlib.suppress(FileNotFoundError):
            targets.append(os.readlink(entry))
    assert "anon_inode:[eventpoll]" in targets and "anon_inode:[io_uring]" not in targets


def test_wait_does_not_ask_a_shard_again_about_writes_that_it_has_confirmed(make_cluster):
    cluster = make_cluster(replicas=0, spares=2)
    lost, kept = cluster.key(0), cluster.key(1)
    with cluster.add_gateway().connect() as client:
        assert client.pipeline([("SET", lost, 1), ("WAITAOF", 1, 0, 0)]) == ["OK", [1, 0]]
        cluster.primary(0).kill()
        assert client.pipeline([("SET", kept, 1), ("WAITAOF", 1, 0, 0)]) == ["OK", [1, 0]]


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_waitstandby_ends_at_its_own_timeout_while_a_shard_is_down(make_cluster, fault):
    """The gateway would hold any other request for longer than the client waits."""
    cluster = make_cluster(shards=1, replicas=0)
    with cluster.add_gateway(hold_time=60).connect(50) as client:
        assert client.pipeline([("SET", "a", 1), ("WAIT", 0, 0)]) == ["OK", 0]
        getattr(cluster.nodes[0], fault)()
        assert [client.call("WAITSTANDBY", 50) for _ in range(3)] == [0, 0, 0]
