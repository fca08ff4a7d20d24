"""EVALSHA through a gateway must work on every shard once the script has run with EVAL on one.

No fault. A client runs a script with EVAL on one shard. On another it then does the usual WATCH loop, with EVALSHA and a SET in
the transaction. The first EXEC aborts because the key changed, and the client tries again. Right: the second EXEC runs both
commands, and EVALSHA works there afterwards. With --control nobody changes the key.
"""

import hashlib

from kit import CONTROL, C, cluster, end, gw, owner

CHARGE = "return redis.call('INCRBY', KEYS[1], ARGV[1])"
SHA = hashlib.sha1(CHARGE.encode()).hexdigest()

with cluster() as (root, nodes), gw(nodes) as g:
    c, other = C(g.port), C(g.port)
    trips = {}
    for i in range(60):
        trips.setdefault(owner(nodes, f"{{trip{i}}}")[0]["port"], f"{{trip{i}}}")
    first, second = list(trips.values())[:2]
    assert c("EVAL", CHARGE, 1, first + "fare", 5) == 5
    for attempt in range(3):
        assert c("WATCH", second + "state") == "OK"
        if attempt == 0 and not CONTROL:
            other("SET", second + "state", "ended")
        reply = c.pipeline(
            [
                ("MULTI",),
                ("EVALSHA", SHA, 1, second + "fare", 5),
                ("SET", second + "state", "charged"),
                ("EXEC",),
            ]
        )[-1]
        if reply is not None:
            break
    state, fare = c("MGET", second + "state", second + "fare")
    later = other("EVALSHA", SHA, 1, second + "tip", 1)
    end(
        reply == [5, "OK"] and later == 1,
        f"EXEC gave {reply}; state {state!r}, fare {fare!r}; a later EVALSHA gave {later!r}",
    )
