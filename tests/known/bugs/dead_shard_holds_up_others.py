"""One connection has a write in flight to a shard that dies whole. Its requests to a healthy shard may wait 2.5 s at most."""

import signal
import time

from kit import C, cluster, end, gw, owner, signal_all

with cluster(shards=5) as (_, nodes), gw(nodes) as g:
    p, replicas = owner(nodes, "k0")
    other = next(f"k{i}" for i in range(1, 99) if owner(nodes, f"k{i}")[0] is not p)
    c = C(g.port, 70)
    c("INCR", "k0")
    c("INCR", other)
    signal_all(replicas, signal.SIGSTOP)
    c.send(["INCR", "k0"])
    time.sleep(0.02)
    signal_all([p, *replicas], signal.SIGKILL)
    began = time.time()
    c.send(["INCR", other])
    first, second = c.read(), c.read()
    waited = time.time() - began
    end(
        second == 2 and waited <= 2.5,
        f"the healthy shard's reply came after {waited:.1f} s, behind {str(first)[:8]}",
    )
