"""Both replicas are stopped. A repeat of ONCE may not be acknowledged while one copy alone holds the write."""

import json
import signal
import time

from kit import C, cluster, end, owner, signal_all, status

with cluster(shards=5) as (_, nodes):
    p, replicas = owner(nodes, "{t}")
    c = C(p["port"])
    for i in range(300):
        c("SETRANGE", f"{{t}}big{i}", 1 << 20, "x")  # So that a borrowed replica needs some time.
    c("SET", "{t}k", "old")
    time.sleep(2)
    signal_all(replicas, signal.SIGSTOP)
    answers = []
    for _ in range(2):
        try:
            answers.append(C(p["port"], 3)("ONCE", "{t}token", 600000, "SET", "{t}k", "new"))
        except OSError:
            answers.append("no answer")
    shard = next(
        s for s in status(p["port"])["shards"] if s["primary"] == json.loads(c("QUORATE", "NODE"))["id"]
    )
    stopped = {
        n["id"]
        for n in status(p["port"])["nodes"]
        if int(n["address"].rsplit(":")[1]) in [r["port"] for r in replicas]
    }
    live = len({m if isinstance(m, str) else m["node"] for m in shard["in_sync"]} - stopped)
    signal_all(replicas, signal.SIGCONT)
    end("OK" not in answers or live > 1, f"{[a[:9] for a in answers]} with {live} running copies in sync")
