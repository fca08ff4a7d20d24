"""`quorate restore` without --replace meets a planned hand-over, and must finish. It must also announce no `expired` for keys whose time passed
before it began. The control has no hand-over and no such keys."""

import os
import subprocess
import time

from kit import CONTROL, QUORATE, C, cluster, end, gw, owner, tool, until

N = 20000
with cluster(shards=1, settings=["notify-keyspace-events=Ex"]) as (root, nodes), gw(nodes) as g:
    c = C(g.port, 60)
    for at in range(0, N, 500):
        c.pipeline([["SET", f"k{i}", os.urandom(5000)] for i in range(at, at + 500)])
    if not CONTROL:
        c.pipeline([["SET", f"hold{i}", 1, "PX", 4000] for i in range(100)])
    assert tool("backup", "127.0.0.1:9000", root / "b")[0] == 0
    c("FLUSHALL")
    time.sleep(5)
    p, replicas = owner(nodes, "k")
    direct = C(p["port"])
    restore = subprocess.Popen(
        [QUORATE, "restore", "127.0.0.1:9000", root / "b"],
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
    )
    if not CONTROL:
        assert until(lambda: direct("DBSIZE"), 30)
        C(replicas[0]["port"])("CLUSTER", "FAILOVER")
    print(restore.communicate(timeout=80)[0].strip().split("\n")[-1])
    time.sleep(1)
    held = c("DBSIZE")
    c("FLUSHALL")
    sub = C(g.port)
    sub("SUBSCRIBE", "__keyevent@0__:expired")
    time.sleep(1)
    heard = 0
    assert tool("restore", "127.0.0.1:9000", root / "b", "--replace", "--yes")[0] == 0
    while sub.ready(2):
        sub.read()
        heard += 1
    end(
        restore.returncode == 0 and held == N and not heard,
        f"restore exits {restore.returncode} with {held} of {N} keys; a whole restore announced {heard} keys as expired",
    )
