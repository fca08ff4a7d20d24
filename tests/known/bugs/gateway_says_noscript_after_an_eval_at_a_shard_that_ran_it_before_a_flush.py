"""A script ran at shards A and C, and was then flushed through another gateway. A client sends it again with EVAL at shard B, and SCRIPT EXISTS gives 1.
Right outcome: EVALSHA works at A, and in a transaction at C. In the control the flush goes through the same gateway."""

import hashlib

from detour_kit import Gateways
from kit import CONTROL, C, Fleet, end

with Fleet() as fleet, Gateways(fleet.root) as gateways:
    fleet.create(range(9000, 9009))
    gateways.start()
    gateways.start(port=8991)
    c, sha = C(8990), hashlib.sha1(b"return 1").hexdigest()
    assert [c("EVAL", "return 1", 1, key) for key in "ac"] == [1, 1]
    assert C(8990 if CONTROL else 8991)("SCRIPT", "FLUSH") == "OK"
    assert c("EVAL", "return 1", 1, "b") == 1
    got = [
        c("SCRIPT", "EXISTS", sha),
        c("EVALSHA", sha, 1, "a"),
        c.pipeline([("MULTI",), ("EVALSHA", sha, 1, "c"), ("EXEC",)])[-1],
    ]
    end(got[1:] == [1, [1]], f"SCRIPT EXISTS, EVALSHA and EXEC gave {got}")
