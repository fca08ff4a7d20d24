"""No fault. One client of a gateway runs MULTI, SET, PUBLISH news, EXEC on three shards in turn, each after the last one's reply.
Every second message has 9 MB. --control gives those 7 MB."""

import threading
import time

from kit import CONTROL, C, cluster, end, gw

SIZE, COUNT = 7_000_000 if CONTROL else 9_000_000, 60
with cluster() as (root, nodes), gw(nodes) as g:
    c, s, heard = C(g.port), C(g.port), []
    s("SUBSCRIBE", "news")
    time.sleep(1.5)

    def listen():
        while len(heard) < COUNT:
            heard.append(int(s.read()[-1][:4]))

    thread = threading.Thread(target=listen)
    thread.start()
    for i in range(COUNT):
        reply = c.pipeline(
            [
                ["MULTI"],
                ["SET", "abc"[i % 3], i],
                ["PUBLISH", "news", b"%4d" % i + b"x" * (0 if i % 2 else SIZE)],
                ["EXEC"],
            ]
        )[-1]
        assert reply[0] == "OK", reply
        time.sleep(i % 2 * 0.2)
    thread.join()
assert len(heard) == COUNT
swapped = [(a, b) for a, b in zip(heard, heard[1:]) if b < a]
end(not swapped, f"heard out of order: {swapped}")
