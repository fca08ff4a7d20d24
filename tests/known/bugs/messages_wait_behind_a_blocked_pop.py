"""A RESP3 subscriber pipelines a write and BLPOP. If a message comes before the write's reply, it and all later ones wait for the pop's end.
--control connects to the primary in place of the gateway."""

import threading
import time

from kit import CONTROL, C, cluster, end, gw, owner

with cluster() as (root, nodes), gw(nodes) as g:
    port = owner(nodes, "{a}")[0]["port"]
    c, publisher, done = C(port if CONTROL else g.port), C(port), threading.Event()
    c("HELLO", 3), c("SUBSCRIBE", "{a}news")

    def publish():
        while not done.wait(0.002):
            publisher("PUBLISH", "{a}news", "m")

    threading.Thread(target=publish).start()
    silences = []
    for _ in range(8):
        c.send(("INCR", "{a}done"), ("BLPOP", "{a}jobs", 2))
        last, longest, reply = time.time(), 0, 0
        while reply is not None:
            reply = c.read()
            longest, last = max(longest, time.time() - last), time.time()
        silences.append(round(longest, 2))
    done.set()
    end(
        max(silences) < 1,
        f"with a message every few ms, the longest silences during 8 pops of 2 s were {silences}",
    )
