"""A client runs a script with EVAL on one shard. Another then runs 60 different scripts of 300 KB on a second shard.
Right outcome: EVALSHA of the first script works on every shard, as the serving rules say. In the control there are 6 other scripts."""

import hashlib

from detour_kit import Gateways, copies_of
from kit import CONTROL, C, Fleet, end

with Fleet() as fleet, Gateways(fleet.root) as gateways:
    fleet.create(range(9000, 9006))
    gateways.start()
    node, c, other = C(9000), C(8990), C(8990)
    key = next(k for k in "bcdefg" if copies_of(k, node) != copies_of("a", node))
    assert c("EVAL", "return 7", 1, "a") == 7
    assert all(
        other("EVAL", f"return {i} --" + "x" * 300_000, 1, key) == i for i in range(6 if CONTROL else 60)
    )
    got = [c("EVALSHA", hashlib.sha1(b"return 7").hexdigest(), 1, k) for k in ("a", key)]
    end(got == [7, 7], f"EVALSHA at the first and second shard: {got}")
