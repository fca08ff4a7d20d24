"""A queue has 100 old jobs. While its shard rests on a logger, 50 jobs are pushed and 50 of the old ones are popped. A recovery overrules the logger, which
saves its log. recovery.md says that a list in that backup has the added elements. Restored into another cluster, it has none of the 50 waiting jobs.
With --control nothing is popped."""

import binascii
import os
import time

import kit
from kit import CONTROL, C, end, reply, shards, tool, until
from storage_kit import Machines, at, logger_of, slow_full_copies

ports = list(range(9000, 9011))
with Machines() as f:
    f.create(ports, "--replicas", 2, "--shards", 3)
    slot = binascii.crc_hqx(b"t", 0) % 16384
    primary, *replicas = next(nodes for (first, last), nodes in shards().items() if first <= slot <= last)
    others = [p for p in ports if p != primary and p not in replicas]
    c = C(primary)
    for i in range(600):
        assert c("SET", f"{{t}}filler:{i}", os.urandom(65536)) == "OK"
    assert c("RPUSH", "{t}jobs", *(f"old-{i}" for i in range(100))) == 100
    slow_full_copies(others)
    f.kill(replicas, power=True)
    assert until(lambda: logger_of(primary), 15)
    logger = logger_of(primary)
    seed = next(p for p in others if p != logger)
    for i in range(50):
        assert c("RPUSH", "{t}jobs", f"new-{i}") > 0
        assert CONTROL or c("LPOP", "{t}jobs") == f"old-{i}"
    time.sleep(2)
    f.kill([primary, logger], power=True)
    kit.heal()
    f.start(replicas)
    time.sleep(5)
    assert tool("recover", at(seed), "--yes", "--gone", f"h{primary}")[0] == 0
    f.start([logger])
    assert until(lambda: "overruled" in tool("status", at(seed))[1], 15)
    (backup,) = (f.root / str(logger)).glob("overruled-*-log")
    with kit.cluster(shards=1, replicas=0, port=9100):
        assert tool("restore", at(9100), backup)[0] == 0
        jobs = reply(9100, "LRANGE", "{t}jobs", 0, -1)
end(len(jobs) == 50, f"the restored backup has {len(jobs)} of the 50 acknowledged jobs that nobody popped")
