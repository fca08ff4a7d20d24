"""One shard of five is dead. A client of the gateway keeps trying KEYS. Another then reads keys of the healthy shards."""

import contextlib
import signal
import threading
import time

from kit import C, cluster, end, gw, owner, signal_all

with cluster(shards=5) as (root, nodes), gw(nodes) as g:
    keys = {owner(nodes, f"k{i}")[0]["port"]: f"k{i}" for i in range(40)}
    c = C(g.port, 30)
    [c("SET", k, "v") for k in keys.values()]
    p, replicas = owner(nodes, "k0")
    del keys[p["port"]]
    signal_all([p, *replicas], signal.SIGKILL)
    time.sleep(3)

    def lister():
        with contextlib.suppress(Exception):
            lister = C(g.port, 60)
            while True:
                lister("KEYS", "*")
                time.sleep(0.02)

    threading.Thread(target=lister, daemon=True).start()
    bad = []
    for _ in range(3):
        time.sleep(11)
        for port, k in keys.items():
            r = c("GET", k)
            if r != "v":
                bad.append(r)
                print("gateway:", r, "| the shard's primary:", C(port)("GET", k))
    end(not bad, f"{len(bad)} of {3 * len(keys)} reads of healthy shards failed")
