"""With node-timeout 1500ms, a hub freezes and is replaced. A direct client publishes `news` meanwhile. An unrelated client of a gateway
runs publishing transactions on another channel. --control has that one leave PUBLISH out."""

import os
import signal
import threading
import time

from kit import CONTROL, C, cluster, end, gw, owner

with cluster(shards=4, settings=["node-timeout=1500ms"]) as (root, nodes), gw(nodes) as g:
    direct = C(nodes[0]["port"])
    time.sleep(2)

    def key(shard, lane):
        return next(
            k
            for i in range(9999)
            if (s := direct("CLUSTER", "KEYSLOT", k := f"k{i}")) * 4 // 16384 == shard and s % 8 == lane
        )

    news, other, keys = (
        key(0, 0),
        key(0, 7),
        [key(1, 1), key(2, 1)],
    )  # The hub of `news` is shard 0, and that of the other is shard 3.
    hub, origin, far = (owner(nodes, key(shard, 0))[0] for shard in (0, 1, 3))
    sub, got, closed, stop = C(far["port"], 60), [], [], threading.Event()
    sub("SUBSCRIBE", news)

    def listen():
        try:
            while True:
                got.append(int(sub.read()[2]))
        except OSError:
            closed.append(True)

    def transact():
        c = C(g.port)
        while not stop.wait(0.01):
            for k in keys:
                c.pipeline(
                    [["MULTI"], ["SET", k, 1], *([] if CONTROL else [["PUBLISH", other, 1]]), ["EXEC"]]
                )

    for f in listen, transact:
        threading.Thread(target=f, daemon=True).start()
    p = C(origin["port"])
    for n in range(300):
        if n == 50:
            os.kill(hub["pid"], signal.SIGSTOP)
        assert isinstance(p("PUBLISH", news, n), int)
        time.sleep(0.02)
    time.sleep(1)
    stop.set()
    missed, was_closed = 300 - len(got), bool(closed)
    os.kill(hub["pid"], signal.SIGCONT)
    time.sleep(0.2)
end(not missed, f"missed {missed} of 300, closed: {was_closed}")
