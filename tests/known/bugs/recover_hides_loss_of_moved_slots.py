"""`quorate recover` says that only writes since its survivor fell out of sync are lost, but whole slots come back empty.

1,500 keys are written. One replica stops, and no client writes after that. The cluster shrinks, so that replica's shard gains slots.
Its other copies die, the replica returns, and the shard is recovered from it. With --control there is no resharding.
"""

import signal
import tempfile
import time

from kit import CONTROL, ask, children, cluster, command_of, end, owner, signal_all, status, tool

with (
    tempfile.TemporaryDirectory(dir="/dev/shm") as rings,
    cluster(settings=[f"ring-folder={rings}"]) as (root, nodes),
    children() as spawn,
):
    for i in range(1500):
        assert ask(9000, "SET", f"k{i}", "old") == "OK"
    primary, replicas = owner(nodes, "b")
    other = owner(nodes, "c")[0]["port"]
    at, command = f"127.0.0.1:{other}", command_of(replicas[0])
    signal_all(replicas[:1], signal.SIGTERM)
    time.sleep(2)
    if not CONTROL:
        assert tool("reshard", at, "--shards", 2, "--yes", timeout=60)[0] == 0
    shard = status(other)["shards"][0]
    signal_all([n for n in nodes if n["id"] in shard["in_sync"] + shard["joining"]], signal.SIGKILL)
    time.sleep(2)
    spawn(command)
    time.sleep(4)
    code, said = tool("recover", at, "--yes", "--timeout", 15)
    print(said)
    time.sleep(4)
    lost = sum(ask(other, "GET", f"k{i}") is None for i in range(1500))
    told = any(word in said for word in ("empty", "moved", "gained"))
    end(
        lost == 0 or told,
        f"recover exited with {code}. {lost} keys from before the survivor left are absent. The report warned of that: {told}",
    )
