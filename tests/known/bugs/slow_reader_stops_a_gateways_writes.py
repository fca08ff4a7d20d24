"""One client of a gateway pipelines GET and EXPIRE on 40 values of 1 MB, and is slow to read. Others do GETEX on values of 15 KB. They must not notice.
--control: the slow client reads at once."""

import threading
import time

from kit import CONTROL, C, Error, cluster, end, gw, owner

with cluster(shards=1) as (root, nodes), gw(nodes) as g, gw(nodes, 8991) as g2:
    c = C(g.port, 60)
    for i in range(40):
        c("SET", f"page{i}", "x" * 1_000_000)
    for i in range(50):
        c("SET", f"cart{i}", "y" * 15_000)
    slow = C(g.port, 60)
    slow.pipeline([["GET", "none"]] * 100)
    slow.send(*[w for i in range(40) for w in (["GET", f"page{i}"], ["EXPIRE", f"page{i}", 9999])])
    if CONTROL:
        [slow.read() for _ in range(80)]
    time.sleep(0.5)
    errors, done, worst, stop = [], [0], [0, 0], False

    def held():
        return int(C(owner(nodes, "n")[0]["port"])("INFO").split("gateway_reply_bytes:")[1].split()[0]) >> 20

    def run(port, batch, which):
        k = C(port, 60)
        while not stop:
            t = time.time()
            replies = k.pipeline(batch)
            worst[which] = max(worst[which], time.time() - t)
            errors.extend((port, r) for r in replies if isinstance(r, Error))
            done[0] += len(batch)
            if which:
                time.sleep(0.02)

    carts = [["GETEX", f"cart{i}", "EX", 9999] for i in range(50)]
    threads = [
        threading.Thread(target=run, args=a)
        for a in [
            (g.port, carts[:20], 0),
            (g.port, carts[20:40], 0),
            (g.port, [["INCR", "n"]], 1),
            (g2.port, [["INCR", "m"]] * 20, 1),
        ]
    ]
    for t in threads:
        t.start()
    for _ in range(12):
        before = done[0]
        time.sleep(2)
        print(f"{(done[0] - before) // 2} requests/s, {len(errors)} errors, {held()} MB stored", flush=True)
    stop = True
    for t in threads:
        t.join()
    end(
        not errors and max(worst) < 3,
        f"{len(errors)} errors {set(errors)}; the longest wait of a bystander was {max(worst):.1f} s",
    )
