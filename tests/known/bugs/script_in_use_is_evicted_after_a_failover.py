"""A script runs by its hash at two shards. The second fails over, and then sees thousands of other scripts.
Right: EVALSHA still works there, since the first shard has the script. The control has no failover."""

import hashlib
import os
import time

from kit import CONTROL, C, cluster, end, gw, owner

SHA = hashlib.sha1(b"return 7").hexdigest()
with cluster(shards=2) as (_, nodes), gw(nodes):
    c = C(8990)
    assert c("EVAL", "return 7", 1, "a") == 7 and c.pipeline([("EVALSHA", SHA, 1, "b")] * 20) == [7] * 20
    if not CONTROL:
        nodes.remove(old := owner(nodes, "b")[0])
        os.kill(old["pid"], 9)
    time.sleep(2)
    assert c("SET", "b", 1) == "OK"
    second = C(owner(nodes, "b")[0]["port"])
    for batch in range(60):
        second.pipeline([("EVAL", f"return {n} -- {batch}", 1, "b") for n in range(1000)])
        if second("SCRIPT", "EXISTS", SHA) == [0]:
            break
    got = [c("EVALSHA", SHA, 1, "b") for _ in range(2)]
end(got == [7, 7], f"after {batch + 1},000 scripts EVALSHA got {got}")
