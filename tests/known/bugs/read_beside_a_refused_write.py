"""Both replicas are dead and no copy can be borrowed, so the shard serves reads and refuses writes. Through a gateway, GET and SET are pipelined on one connection,
three times. Each GET must be answered within 2 s. The control sends it alone."""

import contextlib
import os
import signal
import tempfile
import time
from pathlib import Path

from kit import CONTROL, C, Error, ask, cluster, end, gw, owner, status, until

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


with cluster(shards=7) as (root, nodes), gw(nodes) as g:
    p, replicas = owner(nodes, "k")
    thin_out(nodes, [p, *replicas])
    c = C(g.port, 60)
    c("SET", "k", "v")
    [c("GET", "k") for _ in range(50)]
    p, replicas = owner([p, *nodes], "k")
    got = []
    for n in replicas:
        crash([n])
        time.sleep(1)
    assert (
        until(lambda: str(reply(p["port"], "SET", "k", "v")).startswith("NOREPLICAS"), 5)
        and c("GET", "k") == "v"
    )
    for _turn in range(3):
        began = time.time()
        c.send(["GET", "k"], *([] if CONTROL else [["SET", "k", "w"]]))
        got.append((c.read()[:10], round(time.time() - began, 1)))
        if not CONTROL:
            c.read()
    end(all(r == "v" and t < 2 for r, t in got), f"each GET's reply and wait: {got}")
