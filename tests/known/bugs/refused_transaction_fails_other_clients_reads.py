"""A shard is full, and a gateway's clients try MULTI, SET, EXEC. Other clients' GET and DEL of another key in that slot
get OOM. --control has them try a plain SET."""

import collections
import itertools
import threading
import time

from kit import CONTROL, C, Error, cluster, end, gw, owner

with cluster(shards=1, settings=["maxmemory=40mb"]) as (root, nodes), gw(nodes) as g:
    direct = C(owner(nodes, "a")[0]["port"])
    next(i for i in itertools.count() if isinstance(direct("SET", f"fill{i}", "x" * 20000), Error))
    write = [["SET", "{jobs}new", 1]] if CONTROL else [["MULTI"], ["SET", "{jobs}new", 1], ["EXEC"]]
    stop, seen = threading.Event(), collections.Counter()

    def writer():
        c = C(g.port)
        while not stop.is_set():
            c.pipeline(write)

    def other(command):
        c = C(g.port)
        while not stop.is_set():
            seen[command, "OOM" if str(c(command, "{jobs}old")).startswith("OOM") else "ran"] += 1

    threads = [threading.Thread(target=writer) for _ in range(3)] + [
        threading.Thread(target=other, args=(x,)) for x in ("GET", "DEL")
    ]
    for t in threads:
        t.start()
    time.sleep(2)
    stop.set()
    for t in threads:
        t.join()
end(seen["GET", "OOM"] + seen["DEL", "OOM"] == 0, sorted(seen.items()))
