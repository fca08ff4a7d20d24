"""Default settings. 600 workers wait in BLPOP through a gateway. Each takes one job of 1 MB, and is then busy with it.
Another client of the same user increments a counter 20 times a second. With DIRECT=1 all connect to the node instead."""

import contextlib
import os
import threading
import time

from kit import C, Error, cluster, end, gw, owner, tool

WORKERS, JOB = int(os.environ.get("WORKERS", 600)), int(os.environ.get("JOB", 1_000_000))
with cluster(shards=1) as (root, nodes), gw(nodes) as g:
    direct = owner(nodes, "jobs")[0]["port"]
    port = direct if os.environ.get("DIRECT") else g.port
    node, got, busy = C(direct), [], []

    def work(w):
        with contextlib.suppress(Exception):
            while isinstance(r := w("BLPOP", "jobs", 0), Error):
                got.append(r)
                time.sleep(1)
            got.append("job")
            busy.append(w)

    for _ in range(WORKERS):
        threading.Thread(target=work, args=(C(port, 90),), daemon=True).start()
    time.sleep(1.5)
    for _ in range(WORKERS):
        node("LPUSH", "jobs", b"j" * JOB)
    c, start, worst, errors, done = C(port, 60), time.time(), 0, [], 0
    while time.time() - start < int(os.environ.get("FOR", 20)):
        t = time.time()
        r = c("INCR", "rides")
        worst = max(worst, time.time() - t)
        errors.append(r) if isinstance(r, Error) else (done := done + 1)
        time.sleep(0.05)
    print("workers:", {x: got.count(x) for x in set(got)}, "; still queued:", node("LLEN", "jobs"))
    print(
        [entry for entry in node("INFO").split() if entry.startswith("gateway_")],
        "; quorate status exits",
        tool("status", "127.0.0.1:9000")[0],
    )
    end(
        not errors and worst < 1,
        f"INCR: {done} done, {len(errors)} errors {set(errors)}, worst wait {worst:.1f} s",
    )
