"""No fault. One client's script takes 200 ms and publishes. Another client of the gateway then publishes 1, 2, 3, ... to one channel, from transactions on
several slots, each after the reply to the last. --control has the script take 20 ms. With --hand-over, plain PUBLISHes at the node meet a CLUSTER FAILOVER."""

import sys
import time

from kit import CONTROL, C, Error, cluster, end, gw, owner

SLOW = "for i = 1, tonumber(ARGV[1]) do end redis.call('set', KEYS[1], 1) return redis.call('publish', 'other', 'done')"
with cluster() as (root, nodes), gw(nodes) as g:
    time.sleep(3)
    p, replicas = owner(nodes, "a")
    far = next(k for k in "bcdef" if owner(nodes, k)[0] != p)
    slow, c = C(g.port), C(g.port)
    c("SET", "a", 0)
    c("SET", far, 0)
    c("PUBLISH", "news", 0)

    def turn(n):
        t = time.time()
        assert not isinstance(r := slow("EVAL", SLOW, 1, "a", n), Error), r
        return time.time() - t

    per = min(turn(3_000_000) for _ in range(3)) / 3e6
    time.sleep(1)
    s = C(owner(nodes, far)[1][0]["port"])
    s("SUBSCRIBE", "news")
    time.sleep(0.5)
    took = turn(int((0.02 if CONTROL else 0.2) / per))
    if "--hand-over" in sys.argv:
        d = C(p["port"])
        for i in range(1, 11):
            assert isinstance(d("PUBLISH", "news", i), int)
        time.sleep(0.03)
        assert C(replicas[0]["port"])("CLUSTER", "FAILOVER") == "OK"
    else:
        for i in range(1, 11):
            key = "a" if i % 2 else far
            assert c.pipeline([["MULTI"], ["SET", key, i], ["PUBLISH", "news", i], ["EXEC"]])[-1][0] == "OK"
            time.sleep(0.01)
    heard = []
    while s.ready(2):
        heard.append(int(s.read()[2]))
    end(
        heard == list(range(1, 11)),
        f"the script took {took:.2f} s; heard {heard}; the subscriber is open: {s('PING') is not None}",
    )
