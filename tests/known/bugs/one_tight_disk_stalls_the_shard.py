"""A shard of three copies holds 490 MiB. Other files leave ONE replica's disk about 790 MiB free, so its snapshots and log fit. Eight clients overwrite keys
through a gateway at 11 MB/s for 25 s, and one reads a key that no one writes. The shard can do without that copy, so at most two of those seconds
may have under a tenth of the usual writes or reads. The control leaves the other files out. It needs a loop device, and 5 GB of disk."""

import collections
import contextlib
import ctypes
import os
import random
import subprocess
import tempfile
import threading
import time

from kit import CONTROL, QUORATE, C, Error, ask, children, end, gw, owner, tool, until

KEYS, VALUE, SECONDS = 25000, os.urandom(20000), 25
done, worst = {"SET": collections.Counter(), "GET": collections.Counter()}, collections.Counter()


def client(verb, began):
    c = C(8990)
    while (sent := time.time()) < began + SECONDS:
        reply = c("SET", f"k{random.randrange(KEYS)}", VALUE) if verb == "SET" else c("GET", "other")
        done[verb][int(time.time() - began)] += not isinstance(reply, Error)
        worst[verb] = max(worst[verb], round(time.time() - sent, 2))
        time.sleep(0.01)


assert ctypes.CDLL(None).unshare(0x20000) == 0
subprocess.run(["mount", "--make-rprivate", "/"], check=True)
with tempfile.TemporaryDirectory() as d, contextlib.ExitStack() as mounts, children() as spawn:
    subprocess.run(
        f"mkdir {d}/0 && truncate -s 3000M {d}/img && mkfs.ext4 -q -m0 {d}/img && mount -o loop,discard {d}/img {d}/0",
        shell=True,
        check=True,
    )
    mounts.callback(subprocess.run, ["umount", "-l", f"{d}/0"])
    for i in range(3):
        spawn(
            [
                QUORATE,
                "node",
                "--dir",
                f"{d}/{i}/n",
                "--port",
                str(9000 + i),
                "--rack",
                f"r{i}",
                "--host",
                f"h{i}",
                "--maxmemory",
                "700mb",
            ]
        )
    assert tool("create", *(f"127.0.0.1:{9000 + i}" for i in range(3)))[0] == 0
    nodes = [{"port": 9000 + i} for i in range(3)]
    assert until(lambda: ask(9000, "SET", "other", 1) == "OK", 10)
    assert until(
        lambda: owner(nodes, "k")[0]["port"] != 9000 or C(9001)("CLUSTER", "FAILOVER") and time.sleep(1), 10
    )
    with gw(nodes):
        c = C(8990)
        for i in range(0, KEYS, 100):
            assert set(c.pipeline([["SET", f"k{i + j}", VALUE] for j in range(100)])) == {"OK"}
        time.sleep(4)
        C(9000)("BGSAVE")
        time.sleep(1)
        assert until(lambda: not os.path.exists(f"{d}/0/n/snapshot.new"), 30)
        time.sleep(1)
        free = os.statvfs(f"{d}/0").f_bavail * 4096 >> 20
        if not CONTROL:
            subprocess.run(["fallocate", "-l", f"{free - 790}M", f"{d}/0/other-files"], check=True)
        threads = [
            threading.Thread(target=client, args=(verb, time.time())) for verb in ["SET"] * 8 + ["GET"]
        ]
        [t.start() for t in threads]
        [t.join() for t in threads]
        rates = {verb: [done[verb][s] for s in range(SECONDS)] for verb in done}
        stalled = {verb: sum(x < max(r) / 10 for x in r) for verb, r in rates.items()}
        print("writes in each second:", rates["SET"])
        end(
            max(stalled.values()) <= 2,
            f"stalled seconds of {SECONDS}: {stalled}; longest wait: {dict(worst)}; status ends with {tool('status', '127.0.0.1:9001')[1].splitlines()[-1]!r}",
        )
