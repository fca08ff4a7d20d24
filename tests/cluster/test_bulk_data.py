"""Copies, backups and moves end beside heavy writes, and spare the other clients."""

import contextlib
import os
import re
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from harness import wait_until

MB = 1 << 20


@contextlib.contextmanager
def repeating(server, pipelines, pause=0):
    """Sends each pipeline over and over on a connection of its own. Yields how long each round took."""
    done, waits = threading.Event(), []

    def repeat(commands):
        with server.connect() as client:
            while not done.wait(pause):
                began = time.monotonic()
                assert set(client.pipeline(commands)) <= {"OK", None}
                waits.append(time.monotonic() - began)

    with ThreadPoolExecutor(len(pipelines)) as pool:
        runs = [pool.submit(repeat, commands) for commands in pipelines]
        try:
            yield waits
        finally:
            done.set()
        for run in runs:
            run.result()


def test_a_slow_backup_ends_beside_heavy_writes_and_holds_up_no_read(make_cluster):
    cluster = make_cluster(shards=1, backlog_memory="16mb")
    gateway, value = cluster.add_gateway(), os.urandom(30_000).hex()
    with gateway.connect() as client:
        client.pipeline([("SET", f"old{number}", value) for number in range(150)])
    writes = [[("SET", f"new{number}", value)] * 10 for number in range(16)]
    with (
        repeating(gateway, [[("GET", "fare")]], 0.02) as reads,
        repeating(gateway, writes),
        cluster.primary().connect() as backup,
    ):
        done, due = 0, time.monotonic()
        while not done:
            done, _, entries = backup.call("QUORATE", "EXPORT")
            due += len(entries) / (5 * MB)
            time.sleep(max(0, due - time.monotonic()))
    assert max(reads) < 1.5


@pytest.mark.slow
def test_a_full_copy_frees_the_data_that_it_replaces_first(make_cluster):
    cluster = make_cluster(shards=1, backlog_memory="16mb", compact_after="1mb")
    primary, replica, _ = cluster.copies()
    script = "for i = 1, ARGV[1] do redis.call('SET', KEYS[1] .. i, ARGV[2]) end"

    def fill(size):
        with primary.connect() as client:
            for tag in range(1500):
                client.send(("EVAL", script, 1, f"{{{tag}}}", 100_000 // size, "v" * size))
            assert [client.read() for _ in range(1500)] == [None] * 1500

    fill(100)
    cluster.wait_identical()
    alone = replica.heap()
    replica.terminate()
    assert primary.call("FLUSHALL") == "OK"
    for _ in range(2):  # More than the log is kept for.
        fill(20_000)
    replica.start()
    cluster.wait_healthy()
    wait_until(lambda: "taking a full copy" in replica.log().split("is listening")[-1], "the log's line")
    peak = int(re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{replica.pid}/status").read_text())[1]) << 10
    assert peak < alone + 90 * MB


def test_a_restore_on_several_threads_keeps_each_large_value_in_order(make_cluster, folder):
    source, target = make_cluster(shards=1, replicas=0), make_cluster(shards=1)
    lists = {f"list{number}": [os.urandom(500).hex() for _ in range(30 * number + 1)] for number in range(30)}
    strings = {f"string{number}": os.urandom(500).hex() for number in range(10_000)}
    with source.primary().connect() as client:
        client.pipeline([("RPUSH", key, *elements) for key, elements in lists.items()])
        client.pipeline([("SET", *pair) for pair in strings.items()])
    source.run("backup", source.address, folder / "backup")
    target.run("restore", target.address, folder / "backup")
    with target.primary().connect() as client:
        assert client.pipeline([("LRANGE", key, 0, -1) for key in lists]) == list(lists.values())
        assert client.pipeline([("GET", key) for key in strings]) == list(strings.values())
