"""Both replicas stall for a second, and then the primary dies. They hold every acknowledged write, so no person is needed."""

import signal
import time

from kit import C, ask, cluster, end, owner, signal_all, until

with cluster(shards=5) as (_, nodes):
    p, replicas = owner(nodes, "{t}")
    c = C(p["port"])
    for i in range(1000):
        c("SETRANGE", f"{{t}}big{i}", 1 << 20, "x")  # So that no borrowed replica is whole in time.
    c("SET", "{t}k", "held")
    time.sleep(2)
    signal_all(replicas, signal.SIGSTOP)
    time.sleep(0.9)
    signal_all([p], signal.SIGKILL)
    signal_all(replicas, signal.SIGCONT)
    began = time.time()
    back = until(
        lambda: (
            ask(replicas[0]["port"], "GET", "{t}k") == "held"
            and ask(replicas[0]["port"], "SET", "{t}j", "1") == "OK"
        ),
        10,
    )
    end(back, f"served again: {back}, after {time.time() - began:.1f} s")
