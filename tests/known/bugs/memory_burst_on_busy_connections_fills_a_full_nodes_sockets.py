"""A full node has a container of 256 MiB. While it does not run for a moment, each of 3,000 clients sends 100 KB of a request.
They have sent such requests before, so the kernel has enlarged their buffers.
Right outcome: the node and its receive queues stay within the container, which nothing enforces here. The control sends 100 bytes."""

import signal

from kit import CONTROL, C, cluster, end, signal_all
from overload_kit import MB, containers, fill, resident

SHARE = 256
containers(SHARE)
with cluster(shards=1, replicas=0) as (root, (node,)):
    fill(node["port"])
    clients = [C(node["port"]) for _ in range(3000)]
    assert all(c("EXISTS", "x" * 100_000) == 0 for c in clients)
    signal_all([node], signal.SIGSTOP)
    for c in clients:
        c.s.send(C.encode(("SET", "k", "x" * (100 if CONTROL else 100_000)))[:-10])
    rows = [line.split() for line in open("/proc/net/tcp")][1:]
    queued = (
        sum(int(row[4].split(":")[1], 16) for row in rows if int(row[1].split(":")[1], 16) == node["port"])
        // MB
    )
    held = resident(node["pid"])
    signal_all([node], signal.SIGCONT)
    end(
        held + queued <= SHARE,
        f"the node held {held} MiB and its sockets {queued}, in a container of {SHARE}",
    )
