"""SET, WAIT and WAITAOF through a gateway while the shard is handed over on purpose, 60 times. No fault."""

import collections
import os
import threading
import time

from kit import C, cluster, end, gw, owner

os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:2])  # The race is rare with cores to spare.
with cluster(shards=1) as (root, nodes), gw(nodes) as g:
    seen, stop = collections.Counter(), False

    def loop(i):
        c = C(g.port)
        while not stop:
            assert c("SET", f"k{i}", 1) == "OK"
            time.sleep(0.01)  # Some other work.
            ask = ["WAIT", 1, 2000] if i % 2 else ["WAITAOF", 1, 1, 2000]
            t = time.time()
            r = c(*ask)
            seen[ask[0], str(r), "early" if r in (0, [0, 0]) and time.time() - t < 1.9 else ""] += 1

    threads = [threading.Thread(target=loop, args=(i,)) for i in range(40)]
    [t.start() for t in threads]
    for _ in range(60):
        time.sleep(0.5)
        p, r = owner(nodes, "k")
        seen["hand-over from", p["port"], C(r[0]["port"])("CLUSTER", "FAILOVER")[:0]] += 1
    stop = True
    [t.join() for t in threads]
    for k, n in seen.most_common():
        print(n, *k)
    end(
        not any("ERR" in str(k[1]) or k[2] for k in seen),
        f"{sum(n for k, n in seen.items() if 'ERR' in str(k[1]))} errors in 60 hand-overs",
    )
