"""Copies, backups and moves end beside heavy writes, and spare the other clients."""

import contextlib
import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor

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
