"""Through a gateway, a message on a tagged channel may not overtake its connection's earlier writes to another shard."""

import time

from kit import C, cluster, end, gw, owner

with cluster() as (_, nodes), gw(nodes) as g:
    key = next(k for k in "abcdefg" if owner(nodes, k)[0] is not owner(nodes, "{trips}")[0])
    sub, reader, stale = C(g.port), C(g.port), 0
    sub("SUBSCRIBE", "{trips}done")
    time.sleep(1)
    for i in range(100):
        w = C(g.port)
        batch = [x for n in range(5) for x in (["GET", key], ["SET", key, f"{i}-{n}"])] + [
            ["PUBLISH", "{trips}done", "written"]
        ]
        w.send(*batch)
        sub.read()
        stale += reader("GET", key) != f"{i}-4"
        [w.read() for _ in batch]
        w.close()
    end(not stale, f"the subscriber read an old value {stale} times of 100")
