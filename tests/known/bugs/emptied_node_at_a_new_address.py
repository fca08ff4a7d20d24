"""One shard loses power. One copy's folder is emptied, and its node starts on another port. The shard should come back with no operator."""

import contextlib
import os
import shutil
import signal
import tempfile
import time
from pathlib import Path

from kit import CONTROL, Error, ask, children, cluster, command_of, end, owner, until

RINGS = tempfile.TemporaryDirectory(dir="/dev/shm")
os.environ["QUORATE_RING_FOLDER"] = RINGS.name


def crash(nodes, power=False):
    """Kills these nodes at one moment. With `power`, their rings go too."""
    for number in signal.SIGSTOP, signal.SIGKILL:
        for n in nodes:
            with contextlib.suppress(ProcessLookupError):
                os.kill(n["pid"], number)
    time.sleep(0.2)
    for ring in Path(RINGS.name).glob("quorate-ring-*") if power else ():
        with contextlib.suppress(FileNotFoundError):
            if ring.open("rb").read(4096).split(b"\0")[0].decode() in [n["dir"] for n in nodes]:
                ring.unlink()


def reply(port, *words):
    """As `ask`, but a failed connection is an error reply too."""
    try:
        return ask(port, *words)
    except OSError as e:
        return Error(f"no reply: {e}")


with cluster(shards=7) as (root, nodes), children() as spawn:
    p, (x, y) = owner(nodes, "k")
    argv = {n["port"]: command_of(n) for n in nodes}
    other = next(n["port"] for n in nodes if n not in (p, x, y))
    ask(other, "SET", "k", "v")
    crash([p, x, y], power=True)
    shutil.rmtree(x["dir"])
    a = argv[x["port"]] + ["--join", f"127.0.0.1:{other}"]
    if not CONTROL:
        a[a.index("--port") + 1] = "9100"
    spawn(a)
    time.sleep(1)
    spawn(argv[p["port"]])
    spawn(argv[y["port"]])
    back = until(lambda: reply(other, "GET", "k") == "v", 30)
    end(back, f"served within 30 s: {back}; GET gives {reply(other, 'GET', 'k')!r}")
