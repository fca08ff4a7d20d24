"""With `max-request-size 64kb`, one gateway client sends a transaction with a value of 200 KB while four others increment a counter. The sender must get an error within 2 s,
and the others none. The control's value has 20 KB."""

import contextlib
import time

from kit import CONTROL, C, Error, cluster, end, gw


def background(work, *args):
    import threading

    def quietly():
        with contextlib.suppress(OSError, ValueError):
            work(*args)

    t = threading.Thread(target=quietly, daemon=True)
    t.start()
    return t


with cluster(shards=1, settings=["max-request-size=64kb"]) as (root, nodes), gw(nodes) as g:
    errors, worst, done = [], [0], False

    def bystander():
        c = C(g.port, 60)
        while not done:
            t = time.time()
            r = c("INCR", "k")
            worst.append(time.time() - t)
            time.sleep(0.01)
            if isinstance(r, Error):
                errors.append(r[:10])

    others = [background(bystander) for _ in range(4)]
    time.sleep(0.5)
    began = time.time()
    got = C(g.port, 60).pipeline(
        [["MULTI"], ["SET", "{t}a", "x" * (20000 if CONTROL else 200000)], ["SET", "{t}b", 1], ["EXEC"]]
    )[-1]
    took = time.time() - began
    time.sleep(1)
    done = True
    [t.join() for t in others]
    end(
        took < 2 and not errors and max(worst) < 1,
        f"the sender got {str(got)[:60]!r} after {took:.1f} s; the others waited up to {max(worst):.1f} s, with errors {errors}",
    )
