"""A snapshot must not double a node's memory.

One node with `maxmemory 320mb` holds a queue of 200 MB. 32 connections turn it over with LMOVE from its back to its front, so the data never grows.
The node compacts its log by itself. It needs 3 GB of disk. --control spreads the same elements over 200 lists.
"""

import multiprocessing
import os
import time

from kit import CONTROL, C, cluster, end

ELEMENT = "j" * 16_000
names = [f"queue{i}" for i in range(200 if CONTROL else 1)]


def work(port, first, refused):
    clients = [C(port, 30) for _ in range(16)]
    turned = [names[(first + i) % len(names)] for i in range(16 * 8)]
    batches = [
        C.encode(*[("LMOVE", name, name, "RIGHT", "LEFT") for name in turned[i : i + 8]])
        for i in range(0, len(turned), 8)
    ]
    for c, batch in zip(clients, batches):
        c.s.sendall(batch)
    for _ in range(10**6):
        for c, batch in zip(clients, batches):
            for _ in range(8):
                if c.f.readline().startswith(b"-OOM"):
                    refused.value += 1
                else:
                    c.f.read(len(ELEMENT) + 2)
            c.s.sendall(batch)


with cluster(shards=1, replicas=0, settings=["maxmemory=320mb"]) as (root, (node,)):
    c = C(node["port"])
    for i in range(200):
        assert c("RPUSH", names[i % len(names)], *[ELEMENT] * 64) > 0

    def used():
        return int(
            next(line for line in c("INFO", "memory").split() if line.startswith("used_memory:")).split(":")[
                1
            ]
        )

    data = peak = used()
    refused = multiprocessing.Value("q", 0)
    workers = [
        multiprocessing.Process(target=work, args=(node["port"], 100 * i, refused), daemon=True)
        for i in range(2)
    ]
    for worker in workers:
        worker.start()
    limit = time.time() + 60
    while not os.path.exists(node["dir"] + "/snapshot") and time.time() < limit:
        peak = max(peak, used())
        time.sleep(0.02)
    for worker in workers:
        worker.kill()
    assert time.time() < limit, "no snapshot ended"
    end(
        refused.value == 0 and peak < 1.5 * data,
        f"{data >> 20} MiB of data took up to {peak >> 20} MiB, and {refused.value} requests got OOM",
    )
