"""A shard that is overloaded, and keeps answering, must only slow the callers behind many gateways.

120 gateways, as with one in each pod, have one client each. For 25 s each client sends a read-only script of 0.1 s again and again, so
that the shard answers ten a second and each request queues for about 12 s. Right: no client gets an error.
With --control the same clients share one gateway.
"""

import collections
import threading
import time

from kit import CONTROL, C, Error, ask, children, cluster, end, until

CLIENTS = 120
WORK = "local t = os.clock() while os.clock() - t < 0.1 do end return 1"
with cluster(shards=1) as (root, nodes), children() as spawn:
    ports = range(8000, 8001 if CONTROL else 8000 + CLIENTS)
    for port in ports:
        spawn(["quorate", "gateway", "--port", str(port), "--join", f"127.0.0.1:{nodes[0]['port']}"])
    assert all(until(lambda: ask(port, "SET", "fares", 1) == "OK", 20) for port in ports)
    clients = [C(ports[i % len(ports)], 60) for i in range(CLIENTS)]
    assert all(c("GET", "fares") == "1" for c in clients)
    replies, limit = [], time.time() + 25

    def run(c):
        while time.time() < limit:
            replies.append(c("EVAL_RO", WORK, 1, "fares"))
            time.sleep(0.1 if isinstance(replies[-1], Error) else 0)

    threads = [threading.Thread(target=run, args=(c,)) for c in clients]
    for t in threads:
        t.start()
    for t in threads:
        t.join()
    errors = collections.Counter(r for r in replies if isinstance(r, Error))
    end(not errors, f"{replies.count(1)} answers and {errors.total()} errors: {dict(errors)}")
