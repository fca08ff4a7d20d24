"""Shards have two copies and `ack-after memory`. One replica's disk takes 2 s to sync, which harms no client. Slots then move to its shard.

No key may wait for 3 s. With --control no disk is slow.
"""

import subprocess
import time

from kit import CONTROL, QUORATE, Fleet, end, reply, shards, shim

SLOW = """#include <dlfcn.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
#define W(n) int n(int fd) { char p[300]; sprintf(p, "%s/slow-%d", getenv("ROOT"), getgid()); \\
  if (!access(p, F_OK)) sleep(2); return ((int (*)(int))dlsym(RTLD_NEXT, #n))(fd); }
W(fsync) W(fdatasync)"""
KEYS = [f"k{i}" for i in range(100)]
with Fleet(flags=["--ack-after", "memory"]) as fleet:
    fleet.env = {**shim(fleet.root, SLOW), "ROOT": str(fleet.root)}
    fleet.create(range(9000, 9006), "--replicas", 1)
    time.sleep(2)
    assert all(reply(9000, "SET", key, 1) == "OK" for key in KEYS)
    if not CONTROL:
        (fleet.root / f"slow-{shards()[min(shards())][1]}").touch()
    time.sleep(3)
    reshard = subprocess.Popen([QUORATE, "reshard", "127.0.0.1:9000", "--shards", "2", "--yes"])
    limit, longest = time.time() + 30, 0
    while time.time() < limit and reshard.poll() is None and longest < 3:
        for key in KEYS:
            began = time.time()
            while reply(9000, "GET", key) != "1" and time.time() < began + 20:
                pass
            longest = max(longest, time.time() - began)
    reshard.kill()
    reshard.wait()
    end(longest < 3, f"the longest wait for one key was {longest:.1f} s")
