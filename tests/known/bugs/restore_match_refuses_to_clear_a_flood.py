"""A faulty program fills a shard with keys that match a pattern. `restore --match` would delete them and put back 100 small keys.
Right: the restore runs, since its result takes under 1 MB, and the shard takes writes again."""

import os

import kit
import tools_kit as tk

with kit.cluster(shards=1, settings=["maxmemory=100mb"]) as (root, nodes):
    c = tk.primary(nodes, "a")
    tk.fill(c, (("SET", f"hold:{i}", 250) for i in range(100)))
    tk.must("backup", "127.0.0.1:9000", root / "backup")
    for batch in range(50 if kit.CONTROL else 120):  # In the control, the flood fills half of the shard.
        c.pipeline([("SET", f"hold:junk:{batch}:{i}", os.urandom(10_000)) for i in range(100)])
    status, text = kit.tool(
        "restore", "127.0.0.1:9000", root / "backup", "--match", "hold:*", "--replace", "--yes"
    )
    print(text)
    keys, writes = c("DBSIZE"), kit.until(lambda: c("SET", "trip:1", 1) == "OK", 3)
    kit.end(
        status == 0 and keys == 100 and writes,
        f"the restore exited with {status}; the shard holds {keys} keys and {'takes' if writes else 'refuses'} writes",
    )
