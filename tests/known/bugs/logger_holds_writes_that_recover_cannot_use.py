"""Both replicas of a shard are destroyed, the primary takes writes with a spare as its logger, and then the primary's disk is lost.
The logger runs on and has synced those writes, so they must survive `quorate recover`, or else must have been refused.
With --control the replicas are only switched off, and return with their folders."""

import binascii
import os
import time

import kit
from kit import CONTROL, C, Error, end, reply, shards, tool, until
from storage_kit import Machines, at, slow_full_copies

ports = list(range(9000, 9011))
with Machines() as f:
    f.create(ports, "--replicas", 2, "--shards", 3)
    slot = binascii.crc_hqx(b"t", 0) % 16384
    primary, *replicas = next(nodes for (first, last), nodes in shards().items() if first <= slot <= last)
    others = [p for p in ports if p != primary and p not in replicas]
    c = C(primary)
    for i in range(600):
        assert c("SET", f"{{t}}filler:{i}", os.urandom(65536)) == "OK"
    slow_full_copies(others)  # As for a large shard.
    f.kill(replicas[:1], power=True)
    time.sleep(3)
    f.kill(replicas[1:], power=True)
    acknowledged, limit = [], time.time() + 6
    for i in range(2000):
        if time.time() < limit and reply(primary, "SET", f"{{t}}hold:{i}", i) == "OK":
            acknowledged.append(i)
    f.kill([primary], power=True)
    kit.heal()
    if CONTROL:
        f.start(replicas)

    def served():
        return not isinstance(reply(others[0], "GET", "{t}hold:0"), Error)

    if not until(served, 10):
        print(
            tool(
                "recover",
                at(others[0]),
                "--all",
                "--yes",
                "--gone",
                ",".join(f"h{p}" for p in (primary, *replicas)),
            )[1]
        )
        assert until(served, 20)
    lost = sum(reply(others[0], "GET", f"{{t}}hold:{i}") != str(i) for i in acknowledged)
end(lost == 0, f"{lost} of {len(acknowledged)} writes that were acknowledged with a logger are lost")
