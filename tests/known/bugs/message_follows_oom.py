"""No fault. A PUBLISH is pipelined behind a SET that a full shard refuses. --control has the SET redirected instead."""

from kit import CONTROL, C, Error, cluster, end, owner

with cluster(settings=["maxmemory=64mb"]) as (root, nodes):
    p, _ = owner(nodes, "k")
    c = C(p["port"])
    i = 0
    while c("SET", f"{{k}}{i}", "x" * 500000) == "OK":
        i += 1
    s = C(p["port"])
    s("SUBSCRIBE", "news")
    key = next(k for k in "abcdefg" if owner(nodes, k)[0] != p) if CONTROL else "k"
    got = c.pipeline([["SET", key, "v"], ["PUBLISH", "news", "it is written"]])
    heard = s.read() if s.ready(1) else None
    end(not (isinstance(got[0], Error) and heard), f"{got}; heard: {heard}")
