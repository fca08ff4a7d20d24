"""A killed node's ring must not stay in shared memory once its folder is gone and another node has started there."""

import shutil
import signal
import tempfile
import time
from pathlib import Path

from kit import ask, cluster, end, signal_all

with tempfile.TemporaryDirectory(dir="/dev/shm") as rings:
    settings = [f"ring-folder={rings}"]
    with cluster(shards=1, replicas=0, settings=settings) as (root, nodes):
        assert ask(9000, "SET", "fare", "12") == "OK"
        signal_all(nodes, signal.SIGKILL)
        time.sleep(1)
        old = [ring for ring in Path(rings).iterdir() if ring.stat().st_size > 1 << 20]
        assert old
        shutil.rmtree(root / "cluster")
    with cluster(shards=1, replicas=0, settings=settings):
        time.sleep(2)
        left = [ring.name for ring in old if ring.exists()]
        end(not left, f"left behind: {left}")
