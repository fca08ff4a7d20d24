"""The source has `min-replicas-to-write 1`, and its only replica dies during `migrate --follow`. It must refuse writes as it would without the tool,
or the tool must name that setting. The control runs no migration. It needs Valkey, from VALKEY_BIN."""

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
    valkey(6400, "--min-replicas-to-write", 1, "--min-replicas-max-lag", 2),
    valkey(6401, "--replicaof", "127.0.0.1", 6400) as replica,
):
    c = C(6400)
    assert until(lambda: c("SET", "k", "old") == "OK", 15)
    with contextlib.nullcontext() if CONTROL else follow(6400, 9000) as m:
        replica.kill()
        time.sleep(6)
        got = c("SET", "hold", "new")
        warned = bool(m) and "min-replicas" in m.said()
    end(
        got != "OK" or warned,
        f"6 s after its only replica died, the source answers SET with {got!r}; the tool warned: {warned}",
    )
