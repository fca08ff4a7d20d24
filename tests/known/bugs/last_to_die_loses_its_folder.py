"""An idle shard's nodes are killed one after another, 0.8 s apart, when no other shard can lend it a copy. The last one's folder is emptied, and all three start.
The first two hold every acknowledged write, so the shard must come back with no operator. The control kills all three at one moment."""

import contextlib
import os
import shutil
import signal
import tempfile
import time
from pathlib import Path

from kit import CONTROL, Error, ask, children, cluster, command_of, end, owner, status, until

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


def thin_out(nodes, shard):
    """Kills one replica of every other shard, so that none has a copy to lend."""
    st = status(shard[0]["port"])
    by = {n["id"]: n for n in nodes}
    crash([by[s["in_sync"][-1]] for s in st["shards"] if by[s["primary"]] not in shard])
    time.sleep(3)


with cluster(shards=7) as (root, nodes), children() as spawn:
    p, replicas = owner(nodes, "k")
    shard = [*replicas, p]
    argv = [command_of(n) for n in shard]
    other = next(
        n["port"] for n in nodes if n is not p and n["id"] in [s["primary"] for s in status(9000)["shards"]]
    )
    thin_out(nodes, shard)
    assert ask(other, "SET", "k", "v") == "OK"
    if CONTROL:
        crash(shard)
    for n in shard:
        crash([n])
        time.sleep(0.6)
    shutil.rmtree(p["dir"])
    for a in argv:
        spawn(a + ["--join", f"127.0.0.1:{other}"])
    back = until(lambda: reply(other, "GET", "k") == "v", 30)
    end(back, f"served within 30 s: {back}; GET gives {reply(other, 'GET', 'k')!r}")
