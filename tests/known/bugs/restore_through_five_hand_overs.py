"""`quorate restore --replace` meets a planned hand-over in each of its tries. Afterwards the shard must hold the old or the restored data whole, or refuse its slots.
The control has one hand-over."""

import os
import subprocess
import time

from kit import CONTROL, QUORATE, C, cluster, end, owner, tool, until


def hand_over(nodes, key, heir):
    assert until(lambda: C(heir["port"])("CLUSTER", "FAILOVER") and owner([heir, *nodes], key)[0] is heir, 15)


N = 20000
with cluster(shards=1) as (root, nodes):
    c = C(owner(nodes, "k")[0]["port"], 60)
    for at in range(0, N, 500):
        c.pipeline([["SET", f"k{i}", os.urandom(5000)] for i in range(at, at + 500)])
    assert tool("backup", "127.0.0.1:9000", root / "b")[0] == 0
    last = N
    restore = subprocess.Popen(
        [QUORATE, "restore", "127.0.0.1:9000", root / "b", "--replace", "--yes"],
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
    )
    for _turn in range(1 if CONTROL else 8):
        p, replicas = owner(nodes, "k")
        c = C(p["port"])
        first = c("DBSIZE")
        if (
            until(lambda: restore.poll() is not None or (n := c("DBSIZE")) != first and 0 < n < N, 20)
            and restore.poll() is None
        ):
            hand_over(nodes, "k", replicas[0])
    print(restore.communicate(timeout=80)[0].strip().split("\n")[-1])
    time.sleep(1)
    c = C(owner(nodes, "k")[0]["port"])
    got = [
        r for at in range(0, N, 1000) for r in c.pipeline([["EXISTS", f"k{i}"] for i in range(at, at + 1000)])
    ]
    end(0 not in got, f"restore exits {restore.returncode}; {got.count(0)} of {N} keys are reported absent")
