"""A client of a gateway sends one BITOP OR of 1 MB that names a bitmap of 10 MB 100,000 times. Another client keeps writing to that shard.
Right outcome: the command ends, or is stopped as a union is after 7 s, so the other client has a write through within 20 s. The control names the bitmap 10 times."""

import os
import signal
import time

from kit import CONTROL, C, Error, cluster, end, gw, signal_all
from overload_kit import resident

WATCHED = int(os.environ.get("WATCHED_SECONDS", 30))
with cluster(shards=1, settings=["maxmemory=200mb"]) as (root, nodes), gw(nodes) as g:
    c, other = C(g.port), C(g.port, 65)
    assert c("SETBIT", "{seen}day", 80_000_000, 1) == 0 and other("INCR", "rides") == 1
    c.send(("BITOP", "OR", "{seen}all", *["{seen}day"] * (10 if CONTROL else 100_000)))
    began = time.time()
    times, errors = [began], set()
    while time.time() < began + WATCHED:
        reply = other("INCR", "rides")
        errors.add(reply[:50]) if isinstance(reply, Error) else times.append(time.time())
        time.sleep(0.05)
    times.append(time.time())
    gaps = [round(b - a) for a, b in zip(times, times[1:]) if b - a > 1]
    signal_all([n for n in nodes if resident(n["pid"])], signal.SIGKILL)
    end(
        max(gaps, default=0) < 20,
        f"in {times[-1] - began:.0f} s, the other client went without a write for {gaps} s, and got {sorted(errors)}",
    )
