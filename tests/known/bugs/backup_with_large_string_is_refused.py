"""A backup that holds one large string cannot be restored: `quorate restore` counts that string thousands of times.

A cluster with `maxmemory 20gb`, as in the manual, holds 1,000 small keys and one bitmap of 100 MB. It is backed up, and the backup
goes into an empty cluster of the same shape. With --control the same bytes are in ten bitmaps of 10 MB.
"""

import tempfile

from kit import CONTROL, C, cluster, end, owner, tool

with tempfile.TemporaryDirectory(dir="/dev/shm") as rings:
    settings = [f"ring-folder={rings}", "maxmemory=20gb"]
    with (
        cluster(shards=1, settings=settings) as (root, nodes),
        cluster(shards=1, port=9100, settings=settings) as (_, targets),
    ):
        c = C(owner(nodes, "k")[0]["port"])
        assert c.pipeline([("SET", f"hold:{i}", i) for i in range(1000)]) == ["OK"] * 1000
        parts = 10 if CONTROL else 1
        for i in range(parts):
            assert c("SETBIT", f"riders-seen:{i}", 800_000_000 // parts, 1) == 0
        assert tool("backup", "127.0.0.1:9000", root / "backup")[0] == 0
        code, said = tool("restore", "127.0.0.1:9100", root / "backup", "--replace", "--yes")
        print(said)
        keys = C(owner(targets, "k")[0]["port"])("DBSIZE")
        end(
            code == 0 and keys == 1000 + parts,
            f"restore exited with {code}, and loaded {keys} of {1000 + parts} keys",
        )
