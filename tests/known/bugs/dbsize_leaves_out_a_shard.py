"""One of three shards is down, and its last primary runs again without its data. DBSIZE through a gateway should fail, as KEYS does."""

import glob
import os
import signal
import subprocess
import time

from kit import QUORATE, C, Error, cluster, end, gw, owner, signal_all

with cluster() as (root, nodes), gw(nodes) as g:
    c = C(g.port)
    c.pipeline([["SET", f"k{i}", i] for i in range(3000)])
    slot = c("CLUSTER", "KEYSLOT", "k1")
    print("before:", c("DBSIZE"), c("CLUSTER", "COUNTKEYSINSLOT", slot))
    p, replicas = owner(nodes, "k1")
    shard = [p, *replicas]
    argv = {n["port"]: open(f"/proc/{n['pid']}/cmdline").read().split("\0")[:-1] for n in shard}
    signal_all(shard, signal.SIGKILL)
    time.sleep(0.5)
    for f in glob.glob(f"{p['dir']}/log-*"):
        os.unlink(f)  # The primary comes back without its data, and its replicas stay away.
    again = subprocess.Popen(
        argv[p["port"]], executable=QUORATE, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
    )
    try:
        time.sleep(3)
        c = C(g.port)
        size = c("DBSIZE")
        print(
            "DBSIZE:",
            size,
            " COUNTKEYSINSLOT:",
            c("CLUSTER", "COUNTKEYSINSLOT", slot),
            " GETKEYSINSLOT:",
            c("CLUSTER", "GETKEYSINSLOT", slot, 9),
        )
        print("GET:", c("GET", "k1")[:70])
        print("KEYS:", str(c("KEYS", "*"))[:70])
    finally:
        again.kill()
        again.wait()
    end(isinstance(size, Error) or size == 3000, f"DBSIZE {size}")
