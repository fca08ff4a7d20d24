"""The cut-over's check that the source has gone quiet does not count deletions. It needs Valkey, from VALKEY_BIN.

One client was overlooked when the writes were stopped. It releases a fare hold with DEL every 2 ms, before and after the Ctrl-C.
With --control it marks each hold with SET in place of DEL, which the check does notice.
"""

import contextlib
import os
import signal
import subprocess
import tempfile
import time

from kit import CONTROL, QUORATE, C, ask, cluster, end, until

with (
    tempfile.TemporaryDirectory(dir="/dev/shm") as rings,
    cluster(shards=1, settings=[f"ring-folder={rings}"]) as (root, nodes),
    contextlib.ExitStack() as stack,
):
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
    source.pipeline([("SET", f"hold:{i}", "held") for i in range(1000)])
    migrate = subprocess.Popen(
        [QUORATE, "migrate", "--from", "127.0.0.1:8000", "--to", "127.0.0.1:9000", "--follow"],
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
    )
    stack.callback(migrate.kill)
    assert any(line.startswith("Ready") for line in migrate.stdout)
    for i in range(1000):
        source("SET", f"hold:{i}", "released") if CONTROL else source("DEL", f"hold:{i}")
        time.sleep(0.002)
        if i == 200:
            migrate.send_signal(signal.SIGINT)
    print(migrate.communicate(timeout=30)[0].splitlines()[-1])
    held = sum(ask(9000, "GET", f"hold:{i}") == "held" for i in range(1000))
    end(
        migrate.returncode != 0 or held == 0,
        f"migrate exited with {migrate.returncode}. {held} holds that were released at the source are still held at the target",
    )
