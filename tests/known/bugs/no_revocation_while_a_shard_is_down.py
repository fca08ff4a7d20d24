"""One shard of five is down. `quorate user --delete` must be able to confirm a revocation for the shards that serve. The control keeps the shard up."""

import contextlib
import os
import signal
import tempfile
import time
from pathlib import Path

from kit import CONTROL, C, cluster, end, owner, tool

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


def login(port, *words, timeout=15):
    """A connection that has sent AUTH. Its `auth` is the reply."""
    c = C(port, timeout)
    c.auth = c("AUTH", *words)
    return c


def secret(root, word):
    """A file that holds this word."""
    Path(root, word).write_text(word + "\n")
    return str(Path(root, word))


os.environ["QUORATE_PASSWORD"] = "admin-pw"
with cluster(shards=5) as (root, nodes):
    p, replicas = owner(nodes, "k", "admin-pw")
    others = [n for n in nodes if n not in (p, *replicas)]
    seed = f"127.0.0.1:{others[0]['port']}"
    assert tool("user", seed, "leaver", "on ~* +@all", "--add-password-file", secret(root, "pw"))[0] == 0
    if not CONTROL:
        crash([p, *replicas])
        time.sleep(3)
    code, said = tool("user", seed, "leaver", "--delete")
    works = sum(login(n["port"], "leaver", "pw").auth == "OK" for n in others)
    end(code == 0, f"it exits {code}: {said[:190]!r}; the login works at {works} live nodes")
