"""A node is killed, its folder is deleted, and a new node starts in the same place, three times. No ring that holds the deleted data may stay
in shared memory. The control stops the node cleanly."""

import os
import shutil
import signal
import tempfile
import time
from pathlib import Path

from kit import CONTROL, ask, children, cluster, command_of, end, owner, tool

RINGS = tempfile.TemporaryDirectory(dir="/dev/shm")
os.environ["QUORATE_RING_FOLDER"] = RINGS.name


with cluster(shards=1) as (root, nodes), children() as spawn:
    p, (x, _) = owner(nodes, "k")
    argv = command_of(x)
    dead = set()
    for _turn in range(3):
        ask(p["port"], "SET", "rider:alice", "card-4242")
        time.sleep(0.3)
        dead |= {
            r for r in Path(RINGS.name).glob("quorate-ring-*") if r.read_bytes().startswith(x["dir"].encode())
        }
        os.kill(x["pid"], signal.SIGINT if CONTROL else signal.SIGKILL)
        time.sleep(1)
        shutil.rmtree(x["dir"])
        x["pid"] = spawn(argv).pid
        tool("wait", f"127.0.0.1:{x['port']}", timeout=30)
    left = [r for r in dead if r.exists() and b"card-4242" in r.read_bytes()]
    end(
        not left,
        f"{len(left)} rings of deleted folders still hold the value, with modes {[oct(r.stat().st_mode & 0o777) for r in left]}",
    )
