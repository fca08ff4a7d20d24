"""Blocked workers hold all of a gateway's private links. Each transaction that publishes at another shard than
the one before then takes 10 s. --control has fewer workers."""

import resource
import time

from kit import CONTROL, QUORATE, C, children, cluster, end

with cluster() as (root, nodes), children() as spawn:
    spawn(
        [QUORATE, "gateway", "--port", "8990", "--join", "127.0.0.1:9000"],
        preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_NOFILE, (1024, 1024)),
    )
    time.sleep(2)
    c = C(8990, 60)
    workers = [C(8990) for _ in range(100 if CONTROL else 200)]
    for w in workers:
        w.send(["BLPOP", "jobs", 0])
    time.sleep(1)
    took = []
    for k in "abc":
        began = time.time()
        r = c.pipeline([["MULTI"], ["SET", k, 1], ["PUBLISH", k, 1], ["EXEC"]])[-1]
        took.append((round(time.time() - began, 2), r))
end(max(took)[0] < 1, took)
