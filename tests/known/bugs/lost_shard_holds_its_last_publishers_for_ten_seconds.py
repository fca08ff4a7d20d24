"""A gateway's client publishes in a transaction at one shard. That shard is then lost with two others of five, so the voters cannot say so.
Its next transaction is for a healthy shard. --control leaves PUBLISH out of the first."""

import signal
import time

from kit import CONTROL, C, cluster, end, gw, owner, signal_all

with cluster(shards=5) as (root, nodes), gw(nodes[::-1]) as g:
    time.sleep(2)
    c, direct = C(g.port, 60), C(nodes[0]["port"])

    def key(shard):  # Its channel's hub is the last shard, which stays.
        return next(
            k
            for i in range(9999)
            if (s := direct("CLUSTER", "KEYSLOT", k := f"task{i}")) * 5 // 16384 == shard and s % 8 == 7
        )

    keys = [key(shard) for shard in range(5)]

    def run(k, publishes=True):
        began = time.time()
        reply = c.pipeline([["MULTI"], ["SET", k, 1], *([["PUBLISH", k, 1]] if publishes else []), ["EXEC"]])[
            -1
        ]
        assert reply[0] == "OK", reply
        return round(time.time() - began, 2)

    doomed = [n for primary, replicas in [owner(nodes, k) for k in keys[:3]] for n in (primary, *replicas)]
    run(keys[0], not CONTROL)
    time.sleep(2)
    signal_all(doomed, signal.SIGKILL)
    time.sleep(2)
    took = [run(keys[4]), run(keys[3])]
end(max(took) < 2, f"seconds for each transaction on a healthy shard: {took}")
