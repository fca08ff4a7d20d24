"""Sentinel fails a migration's Valkey target over, and the cut-over exits with 0 though the new primary lacks the last writes.

It needs Valkey, from VALKEY_BIN. This is the manual's way back, from Quorate to Valkey. With --control there is no failover.
"""

import contextlib
import os
import signal
import subprocess
import tempfile
import time

from kit import CONTROL, QUORATE, C, cluster, end, owner, until

with (
    tempfile.TemporaryDirectory(dir="/dev/shm") as rings,
    cluster(shards=1, settings=[f"ring-folder={rings}"]) as (root, nodes),
    contextlib.ExitStack() as stack,
):

    def valkey(*flags):
        stack.callback(
            subprocess.Popen(
                [f"{os.environ['VALKEY_BIN']}/valkey-server", *map(str, flags)],
                cwd=root,
                stdout=subprocess.DEVNULL,
            ).kill
        )

    valkey("--port", 8000, "--save", "", "--repl-diskless-sync-delay", 0)
    valkey("--port", 8001, "--save", "", "--replicaof", "127.0.0.1", 8000)
    assert until(lambda: "master_link_status:up" in C(8001)("INFO", "replication"), 15)
    (root / "sentinel.conf").write_text("port 8002\nsentinel monitor old 127.0.0.1 8000 1\n")
    valkey(root / "sentinel.conf", "--sentinel")
    assert until(lambda: C(8002)("SENTINEL", "REPLICAS", "old"), 15)

    def primary():
        return int(C(8002)("SENTINEL", "GET-MASTER-ADDR-BY-NAME", "old")[1])

    migrate = subprocess.Popen(
        [QUORATE, "migrate", "--from", "127.0.0.1:9000", "--to", "127.0.0.1:8000", "--follow"],
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
    )
    stack.callback(migrate.kill)
    assert any(line.startswith("Ready") for line in migrate.stdout)
    if not CONTROL:
        assert until(lambda: C(8002)("SENTINEL", "FAILOVER", "old") == "OK", 15) and until(
            lambda: primary() == 8001, 15
        )
    assert (
        C(owner(nodes, "k")[0]["port"]).pipeline([("SET", f"hold:{i}", i) for i in range(1000)])
        == ["OK"] * 1000
    )
    time.sleep(1)
    migrate.send_signal(signal.SIGINT)
    print(migrate.communicate(timeout=150)[0].splitlines()[-1])
    assert CONTROL or until(lambda: C(8000)("ROLE")[0] == "slave" and C(8000)("ROLE")[3] == "connected", 40)
    keys = C(primary())("DBSIZE")
    end(
        migrate.returncode != 0 or keys == 1000,
        f"migrate exited with {migrate.returncode}. The target's primary has {keys} of 1000 keys",
    )
