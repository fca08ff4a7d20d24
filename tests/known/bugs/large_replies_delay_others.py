"""Twenty clients fetch ten 8 MB values each. Another client's small writes should wait about as long as they do with no gateway."""

import contextlib
import threading
import time

from kit import C, cluster, end, gw, owner


def worst_wait(port):
    def take(c):
        c.send(*[["GET", "{t}large"]] * 10)
        left, room = 10 * ((8 << 20) + 12), bytearray(1 << 20)
        with contextlib.suppress(OSError):
            while left > 0 and (n := c.s.recv_into(room)):
                left -= n
        whole.append(left <= 0)

    takers, small, worst = [C(port, 90) for _ in range(20)], C(port, 90), 0
    for c in takers:
        c.pipeline([["GET", "{t}none"]] * 60)
    threads = [threading.Thread(target=take, args=(c,)) for c in takers]
    [t.start() for t in threads]
    while any(t.is_alive() for t in threads):
        t = time.time()
        small("INCR", "{t}n")
        worst = max(worst, time.time() - t)
        time.sleep(0.01)
    return worst


with cluster(shards=1) as (_, nodes), gw(nodes) as g:
    node, whole = owner(nodes, "{t}")[0]["port"], []
    C(node)("SET", "{t}large", b"x" * (8 << 20))
    direct, through = worst_wait(node), worst_wait(g.port)
    end(
        all(whole) and through <= 2 * direct + 0.05,
        f"worst wait {through:.2f} s, and {direct:.2f} s directly; {sum(whole)} of 40 fetched all",
    )
