"""SCRIPT FLUSH gives OK at one gateway, but a script that clients call only by its hash at another lives on.
In the control the flush goes through the callers' own gateway."""

import hashlib
import threading
import time

from kit import CONTROL, C, cluster, end, gw

with cluster(shards=4) as (root, nodes), gw(nodes) as g, gw(nodes, 8991) as other:
    admin, callers = C(g.port, 30), [C(g.port, 30) for _ in range(8)]
    operator = C((g if CONTROL else other).port, 30)

    def survives(i):
        body, stop = f"return {i}", []
        sha = hashlib.sha1(body.encode()).hexdigest()
        assert admin("EVAL", body, 1, "a") == i

        def call(c, key):
            while not stop:
                c("EVALSHA", sha, 1, key)

        threads = [threading.Thread(target=call, args=a) for a in zip(callers, "abcdefgh")]
        for t in threads:
            t.start()
        time.sleep(0.02)
        flushed = operator("SCRIPT", "FLUSH")
        time.sleep(0.01)
        stop.append(1)
        for t in threads:
            t.join()
        return flushed == "OK" and any(admin("EVALSHA", sha, 1, k) == i for k in "abc")

    outcomes = [survives(i) for i in range(200)]
end(not any(outcomes), f"the script still ran after {sum(outcomes)} of {len(outcomes)} flushes")
