"""A consumer rereads its pending entries during `migrate --follow`. The target must have the source's delivery count.
It needs Valkey, from VALKEY_BIN. The control rereads nothing."""

import contextlib
import os
import signal
import subprocess

from kit import CONTROL, QUORATE, C, ask, cluster, end, until

with cluster(shards=1) as (root, nodes), contextlib.ExitStack() as stack:
    valkey = subprocess.Popen(
        [
            f"{os.environ['VALKEY_BIN']}/valkey-server",
            "--port",
            "8000",
            "--dir",
            root,
            "--save",
            "",
            "--repl-diskless-sync-delay",
            "0",
        ],
        stdout=subprocess.DEVNULL,
    )
    stack.callback(valkey.kill)
    assert until(lambda: C(8000)("PING") == "PONG", 10)
    source = C(8000)
    source.pipeline(
        [
            ("XADD", "jobs", "1-1", "f", "v"),
            ("XGROUP", "CREATE", "jobs", "g", 0),
            ("XREADGROUP", "GROUP", "g", "c", "STREAMS", "jobs", ">"),
        ]
    )
    migrate = subprocess.Popen(
        [QUORATE, "migrate", "--from", "127.0.0.1:8000", "--to", "127.0.0.1:9000", "--follow"],
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
    )
    stack.callback(migrate.kill)
    assert any(line.startswith("Ready") for line in migrate.stdout)
    for _ in range(0 if CONTROL else 5):
        source("XREADGROUP", "GROUP", "g", "c", "STREAMS", "jobs", 0)
    migrate.send_signal(signal.SIGINT)
    migrate.communicate(timeout=30)
    pending = ("XPENDING", "jobs", "g", "-", "+", 1)
    ours, theirs = source(*pending)[0][3], ask(9000, *pending)[0][3]
    end(
        migrate.returncode != 0 or ours == theirs,
        f"the count is {ours} at the source, and {theirs} at the target",
    )
