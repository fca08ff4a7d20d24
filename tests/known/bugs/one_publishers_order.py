"""One connection through a gateway pipelines 200 pairs of scripts, on two shards, that publish rising numbers to one channel. A subscriber at another gateway must
hear them in order. The control runs both on one shard."""

import time

from kit import CONTROL, C, cluster, end, gw, owner

with cluster() as (root, nodes), gw(nodes) as a, gw(nodes, 8991) as b:
    keys = [
        "k",
        "k"
        if CONTROL
        else next(f"k{i}" for i in range(99) if owner(nodes, f"k{i}")[0] is not owner(nodes, "k")[0]),
    ]
    sub, c, swapped = C(a.port), C(b.port), 0
    sub("SUBSCRIBE", "trips")
    time.sleep(1)
    script = "redis.call('SET', KEYS[1], 1) return redis.call('PUBLISH', 'trips', ARGV[1])"
    for i in range(200):
        c.pipeline([["EVAL", script, 1, k, 2 * i + j] for j, k in enumerate(keys)])
        swapped += int(sub.read()[2]) > int(sub.read()[2])
    end(not swapped, f"{swapped} of 200 pairs arrived in the wrong order")
