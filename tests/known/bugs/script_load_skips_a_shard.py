"""SCRIPT LOAD goes through a gateway while a shard is down. Once the shard is back, a transaction debits with INCRBY and credits with EVALSHA.
If SCRIPT LOAD succeeded, the script must run. The control keeps the shard up."""

import contextlib
import os
import signal
import tempfile
import time
from pathlib import Path

from kit import CONTROL, C, Error, children, cluster, command_of, end, gw, owner, until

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


with cluster(shards=5) as (root, nodes), gw(nodes) as g, children() as spawn:
    p, replicas = owner(nodes, "{t}")
    shard = [p, *replicas]
    argv = [command_of(n) for n in shard]
    c = C(g.port, 40)
    if not CONTROL:
        crash(shard)
        time.sleep(4)
    sha = c("SCRIPT", "LOAD", "return redis.call('INCRBY', KEYS[1], 5)")
    exists = c("SCRIPT", "EXISTS", sha)
    for a in () if CONTROL else argv:
        spawn(a)
    assert until(lambda: c("SET", "{t}up", 1) == "OK", 20)
    got = c.pipeline([["MULTI"], ["INCRBY", "{t}a", -5], ["EVALSHA", sha, 1, "{t}b"], ["EXEC"]])[-1]
    end(
        isinstance(sha, Error) or got == [-5, 5],
        f"SCRIPT LOAD {sha[:12]}, SCRIPT EXISTS {exists}; EXEC gives {got}",
    )
