"""No fault. One client's transaction is aborted, for a reason that has nothing to do with EVAL. Other clients' EVALSHA then fails.
--control leaves that transaction out. --noperm has a script name a forbidden key instead."""

import hashlib
import sys

from kit import CONTROL, C, Error, cluster, end, gw

BODY = "return redis.call('incr', KEYS[1])"
SHA = hashlib.sha1(BODY.encode()).hexdigest()
with cluster() as (root, nodes), gw(nodes) as g:
    a, b = C(g.port), C(g.port)
    if "--noperm" in sys.argv:
        for n in nodes:
            assert C(n["port"])("ACL", "SETUSER", "app", "on", ">pw", "~k*", "+@all") == "OK"
        for c in a, b:
            assert c("AUTH", "app", "pw") == "OK"
    assert a("EVAL", BODY, 1, "k0") == 1
    if not CONTROL:
        print(
            b("EVALSHA", SHA, 1, "other")
            if "--noperm" in sys.argv
            else b.pipeline([["MULTI"], ["EVALSHA", SHA, 1, "k0"], ["EVALSHA", "0" * 40, 1, "k0"], ["EXEC"]])[
                -1
            ]
        )
    bad = [r for i in range(1, 31) if isinstance(r := a("EVALSHA", SHA, 1, f"k{i}"), Error)]
    end(not bad, f"{len(bad)} of 30 EVALSHA failed {set(bad)}")
