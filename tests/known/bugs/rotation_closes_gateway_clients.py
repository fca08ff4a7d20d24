"""A password is rotated as the manual says, while one gateway has only clients with the old one. Its shard's nodes are then restarted in turn.
The clients must go on working, as they do at a node. The control does not remove the old password."""

import contextlib
import os
import signal
import tempfile
import time
from pathlib import Path

from kit import CONTROL, C, Error, children, cluster, command_of, end, gw, owner, tool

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
with cluster() as (root, nodes), children() as spawn:

    def user(*flags):
        return tool("user", "127.0.0.1:9000", "app", *flags)

    user("on ~* &* +@all", "--add-password-file", secret(root, "old"))
    with gw(nodes) as g:
        a, b, c = (login(g.port, "app", "old") for _ in range(3))
        assert a("SET", "k", 1) == "OK"
        user("--add-password-file", secret(root, "new"))
        if not CONTROL:
            user("--remove-password-file", secret(root, "old"))

        def attempt(c, *words):
            try:
                return c(*words)
            except OSError as e:
                return Error(e)

        got = {"no fault": attempt(a, "SET", "k", 2)}
        for turn in range(3):
            p = owner(nodes, "k", "admin-pw")[0]
            argv = command_of(p)
            crash([p])
            time.sleep(1)
            got[f"failover {turn + 1}"] = attempt(a, "SET", "k", 3)
            p["pid"] = spawn(argv).pid
            tool("wait", f"127.0.0.1:{p['port']}", timeout=30)
        got["BLPOP"] = attempt(b, "BLPOP", "jobs", 0.1)
    end(not any(isinstance(r, Error) for r in got.values()), str({k: str(r)[:20] for k, r in got.items()}))
