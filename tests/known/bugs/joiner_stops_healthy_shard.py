"""While the voters have no majority, a shard needs its in-sync copies and nothing else.

Shard 0 loses a replica and goes on with two copies. The other two shards' primaries are then killed together, so the voters have
no majority. The lost replica starts, catches up, cannot be admitted, and ends again. The control leaves it running.
"""

import signal
import tempfile
import time
from pathlib import Path

from kit import CONTROL, C, ask, children, cluster, command_of, end, signal_all, status, until

RINGS = tempfile.TemporaryDirectory(dir="/dev/shm")  # A killed node leaves its ring behind.
SETTINGS = [f"ring-folder={RINGS.name}"]

with cluster(settings=SETTINGS) as (root, nodes), children() as spawn:
    by = {n["id"]: n for n in nodes}
    shards = status(nodes[0]["port"])["shards"]
    primary, _, joiner = (by[i] for i in shards[0]["in_sync"])
    port, again = primary["port"], command_of(joiner)
    environment = dict(
        e.split("=", 1) for e in Path(f"/proc/{joiner['pid']}/environ").read_text().split("\0") if e
    )
    key = next(k for i in range(99) if C(port)("CLUSTER", "KEYSLOT", k := f"k{i}") < 5000)
    signal_all([joiner], signal.SIGKILL)
    assert until(lambda: len(status(port)["shards"][0]["in_sync"]) == 2, 10)
    time.sleep(2)
    signal_all([by[s["primary"]] for s in shards[1:]], signal.SIGKILL)
    process = spawn(again, env=environment)
    time.sleep(4)
    assert ask(port, "SET", key, "v") == "OK"
    if not CONTROL:
        process.kill()
    time.sleep(12)
    replies = [ask(port, "GET", key), ask(port, "SET", key, "w")]
    in_sync = status(port)["shards"][0]["in_sync"]
end(
    replies == ["v", "OK"],
    f"12 s later: {replies}; in sync: {len(in_sync)} copies, the joiner among them: {joiner['id'] in in_sync}",
)
