"""Three nodes with maxmemory 64mb on disks of 256 MiB. A stream of 5 MiB is copied eight times with COPY, and then one key is overwritten.
Writes may get OOM, but no disk may fill: no write is left in doubt, and all three copies stay in sync. --control: the eight streams are written with XADD. It needs to mount tmpfs."""

import collections
import contextlib
import ctypes
import os
import subprocess
import tempfile
import time

from kit import CONTROL, QUORATE, C, Error, ask, children, end, owner, tool

assert ctypes.CDLL(None).unshare(0x20000) == 0
subprocess.run(["mount", "--make-rprivate", "/"], check=True)
with tempfile.TemporaryDirectory() as d, contextlib.ExitStack() as mounts, children() as spawn:
    nodes = [{"port": 9000 + i, "disk": f"{d}/{i}"} for i in range(3)]
    for i, n in enumerate(nodes):
        os.mkdir(n["disk"])
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=256m", "disk", n["disk"]], check=True)
        mounts.callback(subprocess.run, ["umount", "-l", n["disk"]])
        spawn(
            [
                QUORATE,
                "node",
                "--dir",
                f"{n['disk']}/n",
                "--port",
                str(n["port"]),
                "--rack",
                f"r{i}",
                "--host",
                f"h{i}",
                "--maxmemory",
                "64mb",
            ]
        )
    assert tool("create", "--shards", 1, *(f"127.0.0.1:{n['port']}" for n in nodes))[0] == 0
    time.sleep(2)
    c = C(owner(nodes, "k")[0]["port"])
    fields = [x for i in range(8) for x in (f"battery_percent{i}", i)]

    def fill(key):
        return all(
            not isinstance(c.pipeline([("XADD", key, "*", *fields)] * 1000)[-1], Error) for _ in range(200)
        )

    fill("{a}s")
    for i in range(8):
        fill(f"{{a}}s{i}") if CONTROL else c("COPY", "{a}s", f"{{a}}s{i}")
    replies, began, value = collections.Counter(), time.time(), os.urandom(50000)
    while time.time() < began + 50:
        try:
            r = ask(9000, "SET", "k", value)
        except OSError:
            r = "none"
        replies[r.split()[0]] += 1
    print(tool("status", "127.0.0.1:9000")[1])
    free = [os.statvfs(n["disk"]).f_bavail * 4096 >> 20 for n in nodes]
    copies = len(C(9000)("CLUSTER", "SLOTS")[0]) - 2
    end(
        set(replies) <= {"OK", "OOM"} and copies == 3,
        f"replies: {dict(replies)}; copies in sync: {copies}; MiB free: {free}; DEL: {ask(9000, 'DEL', '{a}s0')!r}",
    )
