"""All disks get snapshots. A shard then loses its replicas and takes writes with a logger. After a power cut every disk but the logger's is put back, and the
logger is slow to boot, so the older data is served. promises.md says that a node that joined after the snapshots sets its data aside with an alarm.
The logger drops the only trace of the writes, and raises nothing. With --control it boots with the others, and `recover` is run."""

import binascii
import os
import time

import kit
from kit import CONTROL, C, Error, end, reply, shards, tool, until
from storage_kit import Machines, at, logger_of, slow_full_copies

ports = list(range(9000, 9011))
with Machines(flags=["--restart-wait=3s"]) as f:
    f.give_disks(ports)
    f.create(ports, "--replicas", 2, "--shards", 3)
    slot = binascii.crc_hqx(b"t", 0) % 16384
    primary, *replicas = next(nodes for (first, last), nodes in shards().items() if first <= slot <= last)
    c = C(primary)
    for i in range(300):
        assert c("SET", f"{{t}}filler:{i}", os.urandom(65536)) == "OK"
    time.sleep(7)
    f.signal(ports, 19)
    for p in ports:
        f.snapshot(p, "old")
    f.signal(ports, 18)
    time.sleep(3)
    primary, *replicas = next(nodes for (first, last), nodes in shards().items() if first <= slot <= last)
    slow_full_copies([p for p in ports if p != primary and p not in replicas])
    f.kill(replicas, power=True)
    assert until(lambda: logger_of(primary), 15)
    logger = logger_of(primary)
    for i in range(100):
        assert reply(primary, "SET", f"{{t}}hold:{i}", i) == "OK"
    time.sleep(3)
    assert logger_of(primary) == logger
    f.power_cut(list(f.procs))
    kit.heal()
    older = [p for p in ports if p != logger]
    for p in older:
        f.put_back(p, "old")
    f.start([logger] * CONTROL + older)

    def served():
        return not isinstance(reply(primary, "GET", "{t}hold:0"), Error)

    if not until(served, 10):
        print(tool("recover", at(primary), "--yes")[1])
        assert until(served, 20)
    time.sleep(2)
    f.start([logger] * (not CONTROL))
    time.sleep(8)
    missing = sum(reply(primary, "GET", f"{{t}}hold:{i}") is None for i in range(100))
    aside = [each.name for each in (f.root / str(logger)).glob("overruled*")]
    said = tool("status", at(primary))[1].splitlines()[-1].strip()
end(
    missing == 0 or bool(aside),
    f"{missing} of 100 acknowledged writes are gone; the logger set aside {aside}; status says: {said}",
)
