"""The cut-over is done as the manual says, with CLIENT PAUSE WRITE (for 4 s here, not 60). Three clients' writes are parked by it. The source must never
acknowledge them. Then the way back is cut over, and Quorate must not acknowledge a late write either. The control sends no late write.
It needs Valkey, from VALKEY_BIN."""

import contextlib
import os
import signal
import subprocess
import tempfile
import time
from pathlib import Path

from kit import CONTROL, QUORATE, C, Error, ask, cluster, end, until


def reply(port, *words):
    """As `ask`, but a failed connection is an error reply too."""
    try:
        return ask(port, *words)
    except OSError as e:
        return Error(f"no reply: {e}")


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


with cluster(shards=1) as (root, nodes), valkey(6400), valkey(6401):
    C(6400)("SET", "k", "v")
    late = [] if CONTROL else [C(6400, 8) for _ in range(3)]
    with follow(6400, 9000) as m:
        C(6400)("CLIENT", "PAUSE", 4000, "WRITE")
        for i, c in enumerate(late):
            c.send(["SET", f"hold{i}", 1])
        time.sleep(0.2)
        m.send_signal(signal.SIGINT)
        there = m.wait(30)

    def answer(c):
        try:
            return c.read()
        except OSError:
            return None

    lost = sum(answer(c) == "OK" and ask(9000, "GET", f"hold{i}") is None for i, c in enumerate(late))
    with follow(9000, 6401) as m:
        m.send_signal(signal.SIGINT)
        back = m.wait(30)
    lost_back = not CONTROL and reply(9000, "SET", "late", 1) == "OK" and C(6401)("GET", "late") is None
    end(
        not (there == 0 and lost) and not (back == 0 and lost_back),
        f"exit {there}, and {lost} acknowledged writes are only on the source; the way back: exit {back}, and a late write is only on Quorate: {lost_back}",
    )
