"""SENTINEL FAILOVER moves the source during `migrate --follow`. 1,000 keys are written at the new primary, and the cut-over follows.
It must carry them, or fail. The control has no failover. It needs Valkey, from VALKEY_BIN."""

import contextlib
import os
import signal
import subprocess
import tempfile
import time
from pathlib import Path

from kit import CONTROL, QUORATE, C, cluster, end, owner, until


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


with cluster(shards=1) as (root, nodes), valkey(6400), valkey(6401, "--replicaof", "127.0.0.1", 6400):
    C(6400)("SET", "k", "v")
    assert until(lambda: C(6401)("GET", "k") == "v", 15)
    with valkey(6402, "--sentinel", config="sentinel monitor m 127.0.0.1 6400 1\n"), follow(6400, 9000) as m:

        def primary():
            return int(C(6402)("SENTINEL", "GET-MASTER-ADDR-BY-NAME", "m")[1])

        if not CONTROL:
            assert until(lambda: C(6402)("SENTINEL", "FAILOVER", "m") == "OK", 15) and until(
                lambda: primary() == 6401, 15
            )
        assert set(C(primary()).pipeline([["SET", f"hold{i}", 1] for i in range(1000)])) == {"OK"}
        time.sleep(1)
        m.send_signal(signal.SIGINT)
        code = m.wait(90)
        said = m.said().strip().split("\n")[-1]
    missing = C(owner(nodes, "k")[0]["port"]).pipeline([["EXISTS", f"hold{i}"] for i in range(1000)]).count(0)
    end(code != 0 or not missing, f"{said!r}, exit {code}; {missing} of 1000 keys are missing")
