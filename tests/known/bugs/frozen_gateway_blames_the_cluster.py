"""A gateway with 50 busy clients is frozen for 11 s and for 33 s, while the cluster is healthy. No client may get an error. The control freezes it for 1 s."""

import contextlib
import signal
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


with cluster() as (root, nodes), gw(nodes) as g:
    errors, done = [], False

    def work(n):
        c = C(g.port, 90)
        while not done:
            errors.extend(
                r[:60]
                for r in c.pipeline([["INCR", f"k{n}"], ["GET", f"k{n}"], ["BLPOP", f"jobs{n}", 0.001]])
                if isinstance(r, Error)
            )

    workers = [background(work, n) for n in range(50)]
    for seconds in (1,) if CONTROL else (11, 33):
        time.sleep(1)
        g.send_signal(signal.SIGSTOP)
        time.sleep(seconds)
        g.send_signal(signal.SIGCONT)
        time.sleep(1)
    done = True
    [t.join() for t in workers]
    end(not errors, f"errors: { {e: errors.count(e) for e in set(errors)} }")
