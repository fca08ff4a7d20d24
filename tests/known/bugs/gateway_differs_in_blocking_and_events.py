"""Six small cases that must be as at a node, and as in Valkey. The control makes the first three at a node, uses ordinary words in the next two, and leaves out RENAME."""

import hashlib
import socket
import time

from kit import CONTROL, C, Error, cluster, end, gw, owner

with cluster(settings=["notify-keyspace-events=EA"]) as (root, nodes), gw(nodes) as g:
    p = owner(nodes, "k")[0]
    port = p["port"] if CONTROL else g.port
    c = C(p["port"])
    wrong = []
    elsewhere = next(f"k{i}" for i in range(99) if owner(nodes, f"k{i}")[0] is p)
    c("SET", "k", "x" * 100000)
    d = C(port)

    def check(what, got, right):
        if got != right:
            wrong.append(f"{what}: {got}, not {right}")

    c("RPUSH", "{k}full", "job")
    h = C(port)
    h.send(["BLPOP", "{k}full", 0])
    h.s.shutdown(socket.SHUT_WR)
    check("BLPOP after a half-close", h.read(), ["{k}full", "job"])

    def pair(script):
        return d.pipeline(
            [
                ["GET", "k"],
                ["EVAL", script, 1, "k"],
                ["EVALSHA", hashlib.sha1(script.encode()).hexdigest(), 1, elsewhere],
            ]
        )

    check("NOSCRIPT behind EVAL, of 20", sum(isinstance(pair(f"return {i}")[2], Error) for i in range(20)), 0)
    waiters = []
    for _i in range(6):
        waiters.append(C(port, 60))
        waiters[-1].send(["BLPOP", "{k}jobs", 0])
        time.sleep(2)
    time.sleep(13)
    c("RPUSH", "{k}jobs", *range(6))
    check("blocked clients' order", [int(w.read()[1]) for w in waiters], list(range(6)))
    sub = C(port)
    sub("PSUBSCRIBE", "__keyevent@0__:*")
    time.sleep(0.5)

    def announced(*words):
        c(*words)
        heard = []
        while sub.ready(0.3):
            heard.append(sub.read()[2].split(":")[1])
        return heard

    check("ZADD", announced("ZADD", "{k}z", 1, "a" if CONTROL else "incr", 2, "b"), ["zadd"])
    check("SETEX", announced("SETEX", "{k}a", 100, "v" if CONTROL else "keepttl"), ["set", "expire"])
    if not CONTROL:
        check("RENAME", announced("RENAME", "{k}a", "{k}b"), ["rename_from", "rename_to"])
    end(not wrong, f"{len(wrong)} wrong: {wrong}")
