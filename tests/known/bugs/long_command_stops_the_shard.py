"""One ZUNIONSTORE through a gateway takes well over 10 s (it names a set of 500,000 members TIMES times). Another client's writes to that shard must
never pause for over 10 s. The control names the set twice."""

import contextlib
import os
import time

from kit import CONTROL, C, cluster, end, events, gw, until


def background(work, *args):
    import threading

    def quietly():
        with contextlib.suppress(OSError, ValueError):
            work(*args)

    t = threading.Thread(target=quietly, daemon=True)
    t.start()
    return t


TIMES = 2 if CONTROL else int(os.environ.get("TIMES", 300))
with cluster(shards=1) as (root, nodes), gw(nodes) as g:
    c = C(g.port, 250)
    for at in range(0, 500000, 10000):
        c("ZADD", "{z}a", *(w for i in range(at, at + 10000) for w in (i, f"m{i}")))
    times, errors, done = [time.time()], set(), False

    def write():
        w = C(g.port, 250)
        while not done:
            times.append(time.time()) if isinstance(r := w("INCR", "k"), int) else errors.add(r[:10])
            time.sleep(0.05)

    background(write)
    time.sleep(0.5)
    began = time.time()
    got = c("ZUNIONSTORE", "{z}b", TIMES, *["{z}a"] * TIMES)
    took = time.time() - began
    mark = time.time()
    until(lambda: times[-1] > mark + 2, 200)
    done = True
    gap = max(b - a for a, b in zip(times, times[1:] + [time.time()]))
    print(
        [
            (round(e["time_us"] / 1e6 - began), e["kind"])
            for k in ("take-over", "evict", "fail")
            for e in events(9000, k)
        ]
    )
    end(
        gap <= 10,
        f"the command gave {str(got)[:50]} after {took:.0f} s; the longest pause of writes was {gap:.0f} s; errors {errors}",
    )
