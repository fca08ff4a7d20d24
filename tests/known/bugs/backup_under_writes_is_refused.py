"""A backup taken while keys are overwritten is refused, as too large, by the very cluster that it came from.

A shard is about 70% full. Clients overwrite its keys with values of the same size during the backup, so it never grows.
With --control nothing is written during the backup.
"""

import os
import random
import tempfile
import threading

from kit import CONTROL, C, cluster, end, tool

KEYS, VALUE = 28000, os.urandom(10000)
with (
    tempfile.TemporaryDirectory(dir="/dev/shm") as rings,
    cluster(shards=1, replicas=0, settings=[f"ring-folder={rings}", "maxmemory=400mb"]) as (root, nodes),
):
    c = C(9000)
    for first in range(0, KEYS, 100):
        assert set(c.pipeline([("SET", f"driver:{i}", VALUE) for i in range(first, first + 100)])) == {"OK"}
    done = threading.Event()

    def overwrite():
        c = C(9000)
        for _ in range(150):
            if not done.is_set():
                c.pipeline([("SET", f"driver:{random.randrange(KEYS)}", VALUE) for _ in range(100)])

    writers = [threading.Thread(target=overwrite) for _ in range(0 if CONTROL else 4)]
    for w in writers:
        w.start()
    code, said = tool("backup", "127.0.0.1:9000", root / "backup")
    done.set()
    for w in writers:
        w.join()
    assert code == 0, said
    code, said = tool("restore", "127.0.0.1:9000", root / "backup", "--replace", "--yes")
    print(said)
    end(code == 0 and c("DBSIZE") == KEYS, f"the restore of the cluster's own backup exited with {code}")
