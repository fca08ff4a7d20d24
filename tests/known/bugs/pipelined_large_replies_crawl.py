"""No fault. A gateway's client pipelines 100 GETs of 2 MB values in different slots, and reads as fast as it can.
The gateway idles for 100 ms over and over. --control puts the keys in one slot."""

import time

from kit import CONTROL, C, cluster, end, gw

SIZE, COUNT = 2_000_000, 100
with cluster(replicas=0) as (root, nodes), gw(nodes) as g:
    c, buffer, runs = C(g.port, 60), bytearray(1 << 20), []
    keys = [("{a}" if CONTROL else "") + f"k{i}" for i in range(COUNT)]
    for k in keys:
        assert c("SET", k, b"x" * SIZE) == "OK"
    for _ in range(3):
        c = C(g.port, 60)
        c.send(*[["GET", k] for k in keys])
        time.sleep(0.15)  # As a client does that has something else to do first. It often shows without.
        began, left, silences = time.time(), COUNT * (SIZE + len(str(SIZE)) + 5), 0
        while left:
            asked = time.time()
            left -= c.s.recv_into(buffer)
            silences += time.time() - asked > 0.05
        runs.append((round(time.time() - began, 2), silences))
end(min(silences for _, silences in runs) < 6, f"(seconds, silences of over 50 ms) for each pipeline: {runs}")
