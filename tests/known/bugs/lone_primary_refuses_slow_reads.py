"""A primary that is alone below the minimum runs each read of over 0.25 to 0.5 s and then refuses it. --control leaves it a replica."""

import os
import signal
import time

from kit import CONTROL, C, Error, ask, cluster, end, owner, signal_all, tool, until


def leave_alone(nodes, key):
    """One replica of each other shard is down, so that none can lend. Then both of this shard's stall."""
    primary, replicas = owner(nodes, key)
    by = {n["port"]: n for n in nodes}
    for r in ask(primary["port"], "CLUSTER", "SLOTS"):
        if r[2][1] != primary["port"]:
            os.kill(by[r[3][1]]["pid"], signal.SIGKILL)
    time.sleep(3)
    signal_all(replicas, signal.SIGSTOP)
    assert until(lambda: "refuses writes" in tool("status", "127.0.0.1:%d" % primary["port"])[1], 20)


with cluster(shards=5) as (root, nodes):
    primary, replicas = owner(nodes, "k")
    c = C(primary["port"], 60)
    for i in range(400):
        c("SADD", "{k}s", *range(i * 5000, i * 5000 + 5000))
    try:
        signal_all(replicas[:1], signal.SIGSTOP) if CONTROL else leave_alone(nodes, "k")
        time.sleep(3)
        replies = []
        for _ in range(5):
            assert c("SCARD", "{k}s") == 2000000
            began = time.time()
            replies.append(c("SORT_RO", "{k}s", "ALPHA", "LIMIT", 0, 1))
            print(f"{time.time() - began:.2f} s: {replies[-1]}")
            time.sleep(0.5)
    finally:
        signal_all(replicas, signal.SIGCONT)
end(replies == [["0"]] * 5, f"{sum(isinstance(r, Error) for r in replies)} of 5 reads were refused")
