"""Each of 30 channels has a subscriber at the gateway. There, PUBLISH in a script, and a script's PUBSUB NUMSUB, count 0 for
most of them. The control sends the commands by themselves."""

import time

from kit import CONTROL, C, cluster, end, gw

with cluster(replicas=1) as (root, nodes), gw(nodes):
    names, listener, c = [f"room{i}" for i in range(30)], C(8990), C(8990)
    listener.pipeline([["SUBSCRIBE", name] for name in names])
    time.sleep(2)
    ways = (
        {"alone": lambda n: c("PUBLISH", n, "x"), "numsub": lambda n: c("PUBSUB", "NUMSUB", n)[1]}
        if CONTROL
        else {
            "script": lambda n: c("EVAL", "return redis.call('publish', ARGV[1], 'x')", 1, "k" + n, n),
            "numsub in a script": lambda n: c(
                "EVAL", "return redis.call('pubsub', 'numsub', ARGV[1])[2]", 1, "k" + n, n
            ),
        }
    )
    zeros = {way: [count(name) for name in names].count(0) for way, count in ways.items()}
    end(not any(zeros.values()), f"counts of 0, among 30: {zeros}")
