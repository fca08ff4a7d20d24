"""A script runs at two shards, and the second evicts it for thousands of others.
Right: EVALSHA still works there, since the first shard has the script. In the control there are few others."""

import hashlib

from kit import CONTROL, C, cluster, end, gw, owner

SHA = hashlib.sha1(b"return 7").hexdigest()
with cluster(shards=2, replicas=0) as (_, nodes), gw(nodes) as gateway:
    c, second = C(gateway.port), C(owner(nodes, "b")[0]["port"])
    assert c("EVAL", "return 7", 1, "a") == 7 and c.pipeline([("EVALSHA", SHA, 1, "b")] * 20) == [7] * 20
    for batch in range(1 if CONTROL else 100):
        second.pipeline([("EVAL", f"return {n} -- {batch}", 1, "b") for n in range(1000)])
        if second("SCRIPT", "EXISTS", SHA) == [0]:
            break
    got = c("EVALSHA", SHA, 1, "b")
end(got == 7, f"EVALSHA got {got}")
