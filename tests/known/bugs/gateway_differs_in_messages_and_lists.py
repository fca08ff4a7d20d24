"""Three small cases that must be as at a node: a RESP3 message while its connection is in a blocking command, the order of SLOWLOG GET, and a filter of CLIENT LIST.
The control makes them at a node."""

import time

from kit import CONTROL, C, Error, cluster, end, gw, owner

with cluster(settings=["slowlog-log-slower-than=0"]) as (root, nodes), gw(nodes) as g:
    port = owner(nodes, "k")[0]["port"] if CONTROL else g.port
    wrong = []
    sub, c = C(port), C(port)
    sub("HELLO", 3)
    sub("SUBSCRIBE", "{k}news")
    time.sleep(0.3)
    sub.send(["BLPOP", "{k}jobs", 3])
    time.sleep(0.3)
    c("PUBLISH", "{k}news", "x")
    if not sub.ready(1):
        wrong.append("a message waits behind BLPOP")
    for key in "abcabc":
        c("SET", "k" if CONTROL else key, 1)
        time.sleep(1.1)
    times = [entry[1] for entry in c("SLOWLOG", "GET", 100)]
    if times != sorted(times, reverse=True):
        wrong.append("SLOWLOG GET is not newest first")
    listed = c("CLIENT", "LIST", "ID", c("CLIENT", "ID"))
    if isinstance(listed, Error) or len(listed.strip().split("\n")) != 1:
        wrong.append(f"CLIENT LIST ID gives {listed[:60]!r}")
    end(not wrong, f"{len(wrong)} wrong: {wrong}")
