"""No fault. While the cluster shrinks and grows, a gateway's clients load a function. None may get an error, least of all INDOUBT.

It is a race, so the script tries for a minute. It shows sooner on a busy machine."""

import collections
import random
import threading
import time

from kit import CONTROL, C, Error, cluster, end, gw, tool

LOAD = [
    "FUNCTION",
    "LOAD",
    "REPLACE",
    "#!lua name=fare\nredis.register_function('fare', function() return 1 end)",
]
errors, sent, stop, shrinks = collections.Counter(), 0, False, 0


def client():
    global sent
    c = C(8990, 45)
    while not stop:
        began = time.time()
        reply = c(*LOAD)
        sent += 1
        if isinstance(reply, Error):
            errors[f"after {time.time() - began:.0f} s: {reply}"] += 1
        time.sleep(random.random() * 0.004)


with cluster(shards=4) as (root, nodes), gw(nodes):
    clients = [threading.Thread(target=client) for _ in range(32)]
    [t.start() for t in clients]
    limit = time.time() + (20 if CONTROL else 60)
    while not errors and time.time() < limit:
        for shards in 1, 4:
            if not CONTROL:
                tool("reshard", "127.0.0.1:9000", "--shards", shards, "--yes", timeout=60)
                shrinks += shards == 1
            time.sleep(0.5)
    stop = True
    [t.join() for t in clients]
    for text, n in errors.items():
        print(f"{n} x {text}")
    end(not errors, f"{sum(errors.values())} errors in {sent} loads and {shrinks} shrinks from 4 shards to 1")
