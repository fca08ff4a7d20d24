"""The source has keyspace notifications and an eviction policy that the target lacks. `migrate --follow` must name both before it says Ready. Then a Ctrl-C comes while
writes still flow, which must not discard the copy. The control's source has neither setting, and no writes flow. It needs Valkey, from VALKEY_BIN."""

import contextlib
import os
import signal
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


def background(work, *args):
    import threading

    def quietly():
        with contextlib.suppress(OSError, ValueError):
            work(*args)

    t = threading.Thread(target=quietly, daemon=True)
    t.start()
    return t


flags = (
    []
    if CONTROL
    else ["--notify-keyspace-events", "Ex", "--maxmemory", "1gb", "--maxmemory-policy", "allkeys-lru"]
)
with cluster(shards=1) as (root, nodes), valkey(6400, *flags), follow(6400, 9000) as m:
    unnamed = [] if CONTROL else [word for word in ("notif", "polic") if word not in m.said().lower()]
    done = CONTROL

    def write():
        c = C(6400)
        while not done:
            c("INCR", "k")
            time.sleep(0.002)

    background(write)
    time.sleep(0.5)
    m.send_signal(signal.SIGINT)
    until(lambda: m.poll() is not None, 20)
    done = True
    end(
        not unnamed and m.poll() in (None, 0),
        f"not named before Ready: {unnamed}; after Ctrl-C it exits {m.poll()}: {m.said().strip().splitlines()[-1][:150]!r}",
    )
