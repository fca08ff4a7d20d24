"""(a) Defaults: one client pipelines 400 GETs of 4 MB after some small replies, and reads 200 MB a second.
(b) --memory 64: 200 clients each send one MGET of 10,000 keys."""

import contextlib
import time

from kit import C, cluster, end, gw, owner


def mb(pid, what):
    return (
        int(next(entry for entry in open(f"/proc/{pid}/status") if entry.startswith(what)).split()[1]) // 1024
    )


with cluster(shards=1) as (root, nodes):
    node = owner(nodes, "big")[0]["port"]
    C(node)("SET", "big", b"x" * (4 << 20))
    with gw(nodes) as g:
        for name, port in ("node", node), ("gateway", g.port):
            c, n = C(port), 0
            for _ in range(100):
                c("GET", "small")
            c.send(*[["GET", "big"]] * 400)
            with contextlib.suppress(ConnectionError):
                while n < 400:
                    c.read()
                    n += 1
                    time.sleep(0.02)
            print(f"(a) {name}: {n} of 400 replies")
        peak = mb(g.pid, "VmHWM")
        print("(a) the gateway's peak:", peak, "MB, with --memory 1024")
    with gw(nodes, 8991, "--memory", "64") as g:
        clients = [C(g.port, 60) for _ in range(200)]
        request = C.encode(["MGET", *(f"k{i}" for i in range(10000))])
        for c in clients:
            c.s.sendall(request)
        for c in clients:
            c.read()
            c.close()
        time.sleep(12)
        print(
            "(b) peak",
            mb(g.pid, "VmHWM"),
            "MB, and",
            mb(g.pid, "VmRSS"),
            "MB with no client, with --memory 64",
        )
    end(n == 400 and peak < 1200, f"{n} of 400 replies; peak {peak} MB with --memory 1024")
