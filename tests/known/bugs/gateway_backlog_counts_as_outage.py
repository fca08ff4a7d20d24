"""Time spent queued at a busy shard must not use up a request's --hold-time or --doubt-time.

400 clients each send one script of 0.1 s through a gateway, half of them writes. The shard answers ten a second, so the last
would wait 40 s, which the manual allows. After 31 s a replica is told to take over with CLUSTER FAILOVER, which takes
milliseconds. Right: every client gets its reply, and each write ran once. With --control there is no hand-over.
"""

import collections
import time

from kit import CONTROL, C, Error, ask, cluster, end, gw, owner

WORK = "local t = os.clock() while os.clock() - t < 0.1 do end "
with cluster(shards=1) as (root, nodes), gw(nodes) as g:
    primary, replicas = owner(nodes, "fares")
    clients = [C(g.port, 60) for _ in range(400)]
    assert all(c("GET", "fares") is None for c in clients)
    for i, c in enumerate(clients):
        c.send(
            ("EVAL", WORK + "return redis.call('INCR', KEYS[1])", 1, "fares")
            if i % 2
            else ("EVAL_RO", WORK + "return 0", 1, "fares")
        )
    time.sleep(31)
    if not CONTROL:
        assert C(replicas[0]["port"], 30)("CLUSTER", "FAILOVER") == "OK"
    started = time.time()
    replies = [c.read() for c in clients]
    took = time.time() - started
    errors = collections.Counter(r.split()[0] for r in replies if isinstance(r, Error))
    ran = ask(g.port, "GET", "fares")
    end(not errors and ran == "200", f"errors {dict(errors)} within {took:.1f} s; {ran} of 200 writes ran")
