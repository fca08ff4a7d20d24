"""`quorate restore --replace` puts 20,000 keys back over the same keys, and the primary is killed midway. Afterwards the shard must hold the old or
the restored data whole, or refuse its slots. The control kills nothing."""

import contextlib
import os
import signal
import subprocess
import tempfile
import time
from pathlib import Path

from kit import CONTROL, QUORATE, C, children, cluster, end, owner, tool, until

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


N = 20000
with cluster(shards=1) as (root, nodes), children() as spawn:
    p, replicas = owner(nodes, "k")
    c = C(p["port"], 60)
    for at in range(0, N, 500):
        c.pipeline([["SET", f"k{i}", os.urandom(5000)] for i in range(at, at + 500)])
    assert tool("backup", "127.0.0.1:9000", root / "b")[0] == 0
    p, replicas = owner(nodes, "k")
    c = C(p["port"], 60)
    restore = subprocess.Popen(
        [QUORATE, "restore", f"127.0.0.1:{replicas[0]['port']}", root / "b", "--replace", "--yes"],
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
    )
    if not CONTROL:
        assert until(lambda: isinstance(n := c("DBSIZE"), int) and 0 < n < N * 0.8, 30)
        crash([p])
    print(restore.communicate(timeout=80)[0].strip().split("\n")[-1])
    time.sleep(3)
    c = C(owner(replicas + [p], "k")[0]["port"])
    got = [
        r for at in range(0, N, 1000) for r in c.pipeline([["EXISTS", f"k{i}"] for i in range(at, at + 1000)])
    ]
    end(
        0 not in got,
        f"restore exits {restore.returncode}; of {N} keys that both the shard and the backup had, {got.count(0)} are reported absent; status exits {tool('status', '127.0.0.1:%d' % replicas[0]['port'])[0]}",
    )
