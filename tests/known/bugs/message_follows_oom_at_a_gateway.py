"""Through a gateway, a PUBLISH that is pipelined behind a write refused with OOM is delivered. --control sends both to the primary."""

from kit import CONTROL, C, Error, cluster, end, gw, owner

with cluster(settings=["maxmemory=20mb"]) as (root, nodes), gw(nodes) as g:
    c, s = C(owner(nodes, "{a}")[0]["port"] if CONTROL else g.port), C(g.port)
    s("SUBSCRIBE", "news")
    next(i for i in range(1000) if isinstance(c("SET", f"{{a}}{i}", "x" * 100000), Error))
    replies = c.pipeline([("SET", "{a}order", "x"), ("PUBLISH", "news", "the order is stored")])
    assert replies[0].startswith("OOM")
    heard = s.ready(0.5) and s.read()
    end(not heard, f"{replies}; the subscriber heard {heard}")
