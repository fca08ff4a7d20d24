"""The source's primary is shut down during `migrate --follow`, with its real replica up to date. It must stop within 2 s, as it does without the tool.
The control runs no migration. It needs Valkey, from VALKEY_BIN."""

import contextlib
import os
import subprocess
import tempfile
import time
from pathlib import Path

from kit import CONTROL, QUORATE, C, cluster, end, until


@contextlib.contextmanager
def valkey(port, *flags, config=None):
    """Yields a Valkey server's process."""
    with tempfile.TemporaryDirectory() as d:
        Path(d, "conf").write_text(config or 'save ""\nrepl-diskless-sync-delay 0\n')
        p = subprocess.Popen(
            [
                os.environ["VALKEY_BIN"] + "/valkey-server",
                f"{d}/conf",
                "--port",
                str(port),
                "--dir",
                d,
                *map(str, flags),
            ],
            stdout=subprocess.DEVNULL,
        )
        try:
            until(lambda: C(port)("PING") == "PONG", 10)
            yield p
        finally:
            p.kill()
            p.wait()


@contextlib.contextmanager
def follow(source, target):
    """Yields `quorate migrate --follow` once it is ready for the cut-over. Its `said()` is its output so far."""
    with tempfile.NamedTemporaryFile("w") as out:
        p = subprocess.Popen(
            [QUORATE, "migrate", "--from", f"127.0.0.1:{source}", "--to", f"127.0.0.1:{target}", "--follow"],
            stdout=out,
            stderr=out,
        )
        p.said = Path(out.name).read_text
        try:
            until(lambda: "Ready" in p.said() or p.poll() is not None, 40)
            yield p
        finally:
            p.kill()
            p.wait()


with (
    cluster(shards=1) as (root, nodes),
    valkey(6400) as source,
    valkey(6401, "--replicaof", "127.0.0.1", 6400),
):
    C(6400)("SET", "k", "v")
    assert until(lambda: C(6401)("GET", "k") == "v", 15)
    with contextlib.nullcontext() if CONTROL else follow(6400, 9000):
        C(6400)("SET", "k", "w")
        time.sleep(1.5)
        began = time.time()
        source.terminate()
        source.wait(30)
        took = time.time() - began
    end(took < 2, f"the source paused its writes and stopped after {took:.1f} s")
