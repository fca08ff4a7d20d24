"""Three shards of five are lost, so the voters have no majority. A gateway's client runs MULTI, SET, PUBLISH, EXEC
on the two healthy shards in turn, with no subscriber anywhere. --control leaves PUBLISH out."""

import signal
import time

from kit import CONTROL, C, cluster, end, gw, owner, signal_all

with cluster(shards=5) as (root, nodes), gw(nodes[::-1]) as g:
    time.sleep(2)
    c, direct = C(g.port, 60), C(nodes[0]["port"])

    def key(shard):  # Its channel's hub is shard 0.
        return next(
            k
            for i in range(9999)
            if (s := direct("CLUSTER", "KEYSLOT", k := f"task{i}")) * 5 // 16384 == shard and s % 8 == 0
        )

    keys = [key(shard) for shard in range(5)]

    def run(count):
        took = []
        for i in range(count):
            k, began = keys[3 + i % 2], time.time()
            reply = c.pipeline(
                [["MULTI"], ["SET", k, i], *([] if CONTROL else [["PUBLISH", k, i]]), ["EXEC"]]
            )[-1]
            assert reply[0] == "OK", reply
            took.append(round(time.time() - began, 2))
        return took

    before = run(2)
    signal_all(
        [n for primary, replicas in [owner(nodes, k) for k in keys[:3]] for n in (primary, *replicas)],
        signal.SIGKILL,
    )
    time.sleep(3)
    after = run(5)
end(max(after) < 1, f"seconds for each transaction: {before} before, {after} after")
