"""One gateway's SCRIPT FLUSH gives OK amid a resharding, but a script that clients call only by hash lives on."""

import hashlib
import threading
import time

from kit import CONTROL, C, cluster, end, gw, tool

with cluster(shards=4) as (root, nodes), gw(nodes) as g:
    admin, callers = C(g.port, 30), [C(g.port, 30) for _ in range(8)]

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
        flushed = admin("SCRIPT", "FLUSH")
        time.sleep(0.01)
        stop.append(1)
        for t in threads:
            t.join()
        return flushed == "OK" and any(admin("EVALSHA", sha, 1, k) == i for k in "abc")

    def reshard():
        for n in 3, 4:
            time.sleep(3) if CONTROL else tool("reshard", "127.0.0.1:9000", "--shards", n, "--yes")

    mover, outcomes = threading.Thread(target=reshard), []
    mover.start()
    while mover.is_alive():
        outcomes.append(survives(len(outcomes)))
end(not any(outcomes), f"the script still ran after {sum(outcomes)} of {len(outcomes)} flushes")
