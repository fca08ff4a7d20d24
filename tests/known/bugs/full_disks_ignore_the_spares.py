"""A shard has three copies, and three spares with empty disks. Under light writes, another program fills the disks of its two replicas within 3 s.
20 s later the shard must take writes again, on spares. In the control only one replica's disk fills. It needs to mount tmpfs."""

import collections
import contextlib
import ctypes
import os
import subprocess
import tempfile
import time

from kit import CONTROL, QUORATE, ask, children, end, owner, tool, until


def write():
    try:
        reply = ask(primary["port"], "SET", "k", "x" * 1000)
    except OSError as e:
        reply = f"no reply: {e}"
    time.sleep(0.01)
    return reply[:56]


assert ctypes.CDLL(None).unshare(0x20000) == 0
subprocess.run(["mount", "--make-rprivate", "/"], check=True)
with tempfile.TemporaryDirectory() as d, contextlib.ExitStack() as mounts, children() as spawn:
    nodes = [{"port": 9000 + i, "disk": f"{d}/{i}"} for i in range(6)]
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
                f"r{i % 3}",
                "--host",
                f"h{i}",
                "--maxmemory",
                "32mb",
            ]
        )
    assert tool("create", "--shards", 1, *(f"127.0.0.1:{n['port']}" for n in nodes))[0] == 0
    time.sleep(2)
    primary, replicas = owner(nodes, "k")
    assert until(lambda: write() == "OK", 10)
    for step in range(26):  # 10 MiB at a time, to the last byte.
        for n in replicas[: 1 if CONTROL else 2]:
            subprocess.run(
                f"head -c 10M /dev/zero >> {n['disk']}/other-files", shell=True, capture_output=True
            )
        for _ in range(10):
            write()
    replies, began = collections.Counter(), time.time()
    while time.time() < began + 20:
        replies[write()] += 1
    last, report = write(), tool("status", f"127.0.0.1:{primary['port']}")[1]
    print(report)
    end(last == "OK", f"replies in 20 s: {dict(replies)}; the last: {last!r}")
