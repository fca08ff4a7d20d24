"""A shard whose copies are all healthy serves its slots while the voters have no majority, also if a range is being copied.

Five shards shrink to four. While the first range is on its way from shard 4 to shard 0, the primaries of the three other
shards are killed. No node of shard 4 or shard 0 is touched. The control kills the same three with no resharding under way.
"""

import json
import signal
import tempfile
import time

from kit import CONTROL, C, ask, cluster, end, signal_all, status, until

RINGS = tempfile.TemporaryDirectory(dir="/dev/shm")  # A killed node leaves its ring behind.
SETTINGS = [f"ring-folder={RINGS.name}"]

with cluster(shards=5, settings=SETTINGS) as (root, nodes):
    by = {n["id"]: n for n in nodes}
    shards = status(nodes[0]["port"])["shards"]
    source = by[shards[4]["primary"]]["port"]
    first = shards[4]["slots"][0][0]
    c = C(source)
    tag = next(t for i in range(9999) if first <= c("CLUSTER", "KEYSLOT", t := f"{{t{i}}}") < first + 500)
    for batch in range(100):  # 100 MB, so that the copy takes a moment.
        assert set(c.pipeline([("SET", f"{tag}{batch}:{i}", "x" * 10000) for i in range(100)])) == {"OK"}

    if not CONTROL:
        c("QUORATE", "RESHARD", json.dumps({"shards": 4, "confirm": True}))
        target = C(by[shards[0]["primary"]]["port"])

        def used():
            return int(
                next(line for line in target("INFO", "memory").split() if line.startswith("used_memory:"))[
                    12:
                ]
            )

        before = used()
        assert until(lambda: used() > before + 2e6, 10)
    signal_all([by[s["primary"]] for s in shards[1:4]], signal.SIGKILL)

    time.sleep(12)
    replies = [ask(source, "GET", tag + "0:0")[:70], ask(source, "SET", tag + "k", "v")]
    shown = status(source)["shards"][4]
end(
    replies == ["x" * 70, "OK"],
    f"12 s later, shard 4 is {shown['state']!r} with {len(shown['in_sync'])} copies in sync, and answers {replies}",
)
