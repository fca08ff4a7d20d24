"""With no fault, an overloaded shard must only slow a gateway's WATCH transactions, and not abort those whose key nobody touched.

900 direct clients write values of 1 MB for 12 s. Ten clients of a gateway each run WATCH, MULTI, INCR, EXEC on a key of their own.
With --control there are 50 such writers.
"""

import collections
import tempfile
import threading
import time

from kit import CONTROL, C, cluster, end, gw, owner

with (
    tempfile.TemporaryDirectory(dir="/dev/shm") as rings,
    cluster(shards=1, settings=[f"ring-folder={rings}", "maxmemory=1gb"]) as (root, nodes),
    gw(nodes) as gateway,
):
    port, stop, writes, transactions = owner(nodes, "k")[0]["port"], time.time() + 12, [], []
    requests = [C.encode(("SET", f"blob:{i}", b"x" * 1_000_000)) for i in range(20)]

    def write(i):
        c = C(port, 30)
        while time.time() < stop:
            c.s.sendall(requests[i % 20])
            writes.append(c.read())

    def watch(i):
        c = C(gateway.port, 30)
        while time.time() < stop:
            assert c("WATCH", f"own:{i}") == "OK"
            reply = c.pipeline([("MULTI",), ("INCR", f"own:{i}"), ("EXEC",)])[-1]
            transactions.append("ran" if isinstance(reply, list) else reply)

    threads = [threading.Thread(target=write, args=(i,)) for i in range(50 if CONTROL else 900)] + [
        threading.Thread(target=watch, args=(i,)) for i in range(10)
    ]
    for step in threading.Thread.start, threading.Thread.join:
        for thread in threads:
            step(thread)
    print(dict(collections.Counter(writes)))
    assert transactions and owner(nodes, "k")[0]["port"] == port
    end(
        None not in transactions,
        f"{transactions.count(None)} of {len(transactions)} transactions were aborted, though nobody else touched their key",
    )
