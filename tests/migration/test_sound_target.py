"""quorate migrate ends with success only if the target keeps what it was given."""

import os
import re
import signal
import socket
import threading

import pytest
from datasets import Client, assert_same
from harness import QUORATE, key_in, wait_until
from harness.process import Process
from migrations import both_ways, load_library, migrate, ready, sides


def test_a_target_that_restarts_gets_again_the_shards_that_were_done(make_peers, make_cluster, folder):
    cluster, (peer,) = make_cluster(shards=2, replicas=0), make_peers()
    small, large = (key_in(cluster.shard(number)["slots"]) for number in range(2))
    keys = [("SET", f"{large}{n}", os.urandom(10_000)) for n in range(300)]
    Client(cluster.nodes).fill([("SET", small, 1), *keys])
    migration = Process(folder / "migrate.log")
    migration.spawn(
        [QUORATE, "migrate", "--from", cluster.address, "--to", peer.address, "--max-rate", "1"], None
    )
    try:
        wait_until(lambda: re.search("Co(py|mpar)ing:", migration.log()) and peer.call("EXISTS", small))
        peer.kill()
        peer.start()
        assert migration.wait_down() == 0, migration.log()
    finally:
        migration.kill()
    assert_same(cluster.nodes, [peer], at_least=301)


def test_a_replica_of_the_target_that_lacks_writes_holds_up_the_cut_over(make_peers, make_cluster, follow):
    (primary, replica), ours = make_peers(replicas=1), make_cluster(shards=1, replicas=0).nodes
    migration = ready(follow, ours, [primary])
    replica.call("CONFIG", "SET", "masteruser", "nobody", "masterauth", "wrong")
    primary.call("CLIENT", "KILL", "TYPE", "replica")
    ours[0].call("SET", "late", 1)
    migration.signal(signal.SIGINT)
    migration.wait_for(f"(?s)No cut-over: the target's replica {replica.address} lacks.*Still following")
    replica.call("CONFIG", "SET", "masteruser", "", "masterauth", "")
    migration.wait_for("Ready for", since=len(migration.log()))
    migration.finish()
    assert replica.call("GET", "late") == "1"


@both_ways
def test_a_source_that_still_deletes_is_not_quiet(make_peers, make_cluster, follow, inward):
    source, target = sides(inward, make_peers(), make_cluster(shards=1, replicas=0))
    migration, stop = ready(follow, source, target, "--no-fence"), threading.Event()

    def delete():
        with source[0].connect() as connection:
            while not stop.is_set():
                connection.pipeline([("DEL", "hold")] * 100)

    threads = [threading.Thread(target=delete) for _ in range(2)]
    for thread in threads:
        thread.start()
    try:
        migration.signal(signal.SIGINT)
        migration.wait_for("No cut-over: the source is still being written to")
    finally:
        stop.set()
        for thread in threads:
            thread.join()
    migration.finish()


def test_a_comparison_sees_other_databases_and_the_targets_own_libraries(make_peers, make_cluster):
    peers, ours = make_peers(), make_cluster(shards=1, replicas=0).nodes
    with peers[0].connect() as connection:
        connection.pipeline([("SELECT", 1), ("SET", "k", 1)])
    load_library(ours, 1)
    done = migrate(peers, ours, "--compare", check=False)
    assert done.returncode == 1 and "keys in db1" in done.stdout and "only the target has" in done.stdout


def test_a_saturating_bitfield_of_a_large_string_arrives_as_the_source_has_it(
    make_peers, make_cluster, follow
):
    peers, ours = make_peers(), make_cluster(shards=1, replicas=0).nodes
    peers[0].call("SET", "k", os.urandom(40_000))
    migration = ready(follow, peers, ours)
    for _ in range(2):  # From its third change on, a large key's changes are replayed.
        peers[0].call("APPEND", "k", "x")
        migration.wait_ready()
    peers[0].call("BITFIELD", "k", "OVERFLOW", "SAT", "SET", "i13", 0, -(2**63))
    migration.finish()
    assert ours[0].call("BITFIELD_RO", "k", "GET", "i13", 0) == peers[0].call(
        "BITFIELD_RO", "k", "GET", "i13", 0
    )


def test_a_tool_that_ends_leaves_nothing_for_the_kernel_to_send(folder, ports):
    """A reset discards what is unsent, where a plain close would have it arrive after a cut has healed."""
    port = ports.take()
    with socket.create_server(("127.0.0.1", port)) as listener:
        tool = Process(folder / "migrate.log")
        tool.spawn([QUORATE, "migrate", "--from", f"127.0.0.1:{port}", "--to", f"127.0.0.1:{port}"], None)
        with listener.accept()[0] as connection:
            assert connection.recv(65536)
            tool.kill()
            with pytest.raises(ConnectionResetError):
                connection.recv(65536)


def test_a_target_that_was_recovered_is_not_cut_over_to(make_peers, make_cluster, follow):
    (peer,), cluster = make_peers(), make_cluster(shards=3, replicas=0)
    assert peer.call("SET", cluster.key(2), "kept") == "OK"
    migration = ready(follow, [peer], [cluster.primary(0)])
    lost = cluster.primary(2)
    lost.kill()
    lost.wipe()
    lost.start()
    asked = cluster.primary(0)
    wait_until(lambda: any(shard["choice"] for shard in (asked.admin("RECOVER") or {}).get("shards", [])))
    cluster.run("recover", asked.address, "--yes", *cluster.gone())
    migration.wait_for("Problem: the target has been recovered")
    migration.signal(signal.SIGINT)
    migration.wait_for("(?s)No cut-over: .*Still following")
    assert peer.call("SET", "more", 1) == "OK"
