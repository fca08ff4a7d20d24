"""`quorate reshard` must not take a shard past `maxmemory` because one sorted set's newest member is long.

With `maxmemory 100mb`, shard 0 holds 60 MB and shard 2 holds 70 MB, which a shrink to two shards would bring together.
Shard 2 also has a schedule of 100,000 short jobs, about 6 MB, whose newest job has 20 KB. The tool must refuse the
shrink, or leave every shard within its limit. With --control the long job is the oldest.
"""

import binascii
import time

from kit import CONTROL, C, ask, cluster, end, owner, tool


def tag_in(first, last):
    return next(
        f"{{{i}}}" for i in range(10**5) if first <= binascii.crc_hqx(str(i).encode(), 0) % 16384 <= last
    )


def used(key):
    text = C(owner(nodes, key)[0]["port"])("INFO", "memory")
    return int(text.split("used_memory:")[1].split()[0]) >> 20


with cluster(shards=3, settings=["maxmemory=100mb"]) as (root, nodes):
    stays, moves, schedule = tag_in(0, 1000), tag_in(11000, 12000), tag_in(15500, 16383) + "schedule"
    for tag, megabytes in ((stays, 60), (moves, 70)):
        c = C(owner(nodes, tag)[0]["port"])
        for i in range(megabytes):
            assert c.pipeline([("SET", f"{tag}{i}:{j}", "v" * 4000) for j in range(256)]) == ["OK"] * 256
    c = C(owner(nodes, schedule)[0]["port"])
    jobs = [f"job:{i}" for i in range(100_000)]
    jobs.insert(0 if CONTROL else len(jobs), "j" * 20_000)
    for at in range(0, len(jobs), 1000):
        assert c("ZADD", schedule, *(word for job in jobs[at : at + 1000] for word in (at, job))) > 0
    claimed = c("MEMORY", "USAGE", schedule) >> 20
    code, said = tool("reshard", "127.0.0.1:9000", "--shards", 2, "--yes", timeout=90)
    print(said)
    time.sleep(1)
    fullest, reply = max(used(stays), used(schedule)), ask(9000, "SET", stays + "new", 1)
    end(
        fullest <= 100 and reply == "OK",
        f"MEMORY USAGE of the schedule: {claimed} MiB. reshard exited with {code}. The fullest shard holds {fullest} of 100 MiB. A write gets {reply!r}",
    )
