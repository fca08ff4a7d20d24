"""Shards of one copy must come back by themselves after a power cut that spares every folder.

The nodes are killed and their rings removed. With --control the rings stay.
"""

import signal
import tempfile
import time
from pathlib import Path

from kit import CONTROL, ask, cluster, end, signal_all, start_again, until

with (
    tempfile.TemporaryDirectory(dir="/dev/shm") as rings,
    cluster(replicas=0, settings=[f"ring-folder={rings}"]) as (root, nodes),
):
    assert ask(9000, "SET", "fare", "12") == "OK"
    signal_all(nodes, signal.SIGKILL)
    time.sleep(1)
    if not CONTROL:
        for ring in Path(rings).iterdir():
            ring.unlink()
    start_again(root)
    end(until(lambda: ask(9000, "GET", "fare") == "12", 5), f"GET gives {ask(9000, 'GET', 'fare')}")
