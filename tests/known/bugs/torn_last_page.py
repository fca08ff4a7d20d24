"""Fifty writes are acknowledged. The power fails during the next one, which rewrites the log's last page, and garbles the sector that it was writing.
That sector also holds acknowledged writes. They must be kept, or their loss must be named. COPIES=3 does the same to all copies of an ordinary shard.
The control leaves the sector whole."""

import contextlib
import os
import re
import signal
import tempfile
import time
from pathlib import Path

from kit import CONTROL, C, Error, ask, children, cluster, command_of, end, owner, tool, until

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


COPIES = int(os.environ.get("COPIES", 1))
with cluster(shards=1, replicas=COPIES - 1) as (root, nodes), children() as spawn:
    argv = [command_of(n) for n in nodes]
    c = C(owner(nodes, "k")[0]["port"])
    for i in range(50):
        assert c("SET", f"hold{i}", "v") == "OK"
    time.sleep(0.3)
    crash(nodes, power=True)
    for n in () if CONTROL else nodes:
        log = max(Path(n["dir"]).glob("log-*"))
        at = log.read_bytes().rindex(b"hold49") // 512 * 512
        with open(log, "r+b") as f:
            f.seek(at)
            f.write(os.urandom(512))
    for a in argv:
        spawn(a)
    said = ""
    if not until(lambda: not isinstance(reply(9000, "GET", "hold0"), Error), 4):
        said = tool("recover", "127.0.0.1:9000", "--yes")[1]
        print(said)
    said += tool("status", "127.0.0.1:9000")[1] + tool("events", "127.0.0.1:9000")[1]
    lost = sum(reply(9000, "GET", f"hold{i}") is None for i in range(50))
    named = bool(re.search(r"damage|torn|corrupt|garbled", said, re.I))
    end(not lost or named, f"{lost} of 50 acknowledged writes are gone; damage is named: {named}")
