"""A gateway of this release is in front of nodes of 0.3.0. A client sends a script with EVAL, and then pipelines 100 calls by its hash.
Right: the gateway asks about the script only a few times. In the control the nodes are of this release."""

import hashlib
import re

from kit import CONTROL, QUORATE, RELEASE_0_3_0, C, cluster, end, gw

with cluster(QUORATE if CONTROL else RELEASE_0_3_0, shards=1, replicas=0) as (_, nodes), gw(nodes) as gateway:
    c = C(gateway.port)
    assert c("EVAL", "return 7", 1, "a") == 7
    assert c.pipeline([("EVALSHA", hashlib.sha1(b"return 7").hexdigest(), 1, "a")] * 100) == [7] * 100
    counts = re.findall(r"(?:script\|exists|gateway\|stored):calls=(\d+)", C(9000)("INFO", "COMMANDSTATS"))
asked = sum(map(int, counts))
end(asked < 50, f"the gateway asked {asked} times")
