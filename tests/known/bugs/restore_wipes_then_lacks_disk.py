"""A shard's 120 MB are backed up, and most keys are then deleted. Other files come to leave each node 256 MiB of disk. `quorate restore --replace` must either
restore the backup, or refuse and leave the live keys readable. The control leaves the other files out. It needs to mount tmpfs."""

import contextlib
import ctypes
import os
import subprocess
import tempfile
import time

from kit import CONTROL, QUORATE, C, ask, children, end, owner, tool, until

assert ctypes.CDLL(None).unshare(0x20000) == 0
subprocess.run(["mount", "--make-rprivate", "/"], check=True)
with tempfile.TemporaryDirectory() as d, contextlib.ExitStack() as mounts, children() as spawn:
    nodes = [{"port": 9000 + i, "disk": f"{d}/{i}"} for i in range(3)]
    for i, n in enumerate(nodes):
        os.mkdir(n["disk"])
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=640m", "disk", n["disk"]], check=True)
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
                "150mb",
            ]
        )
    assert tool("create", *(f"127.0.0.1:{n['port']}" for n in nodes))[0] == 0
    assert until(lambda: ask(9000, "SET", "live", 1) == "OK", 10)
    c, value = C(owner(nodes, "live")[0]["port"]), os.urandom(10_000)
    for i in range(0, 12000, 100):
        assert set(c.pipeline([["SET", f"k{i + j}", value] for j in range(100)])) == {"OK"}
    assert tool("backup", "127.0.0.1:9000", f"{d}/backup")[0] == 0
    for i in range(1000, 12000, 100):
        c.pipeline([["DEL", f"k{i + j}"] for j in range(100)])
    time.sleep(1)
    [C(n["port"])("BGSAVE") for n in nodes]
    time.sleep(2)
    if not CONTROL:
        [subprocess.run(["fallocate", "-l", "384M", f"{n['disk']}/other-files"], check=True) for n in nodes]
    time.sleep(2)
    assert ask(9000, "SET", "live", 2) == "OK" and tool("status", "127.0.0.1:9000")[0] == 0
    code, text = tool("restore", "127.0.0.1:9000", f"{d}/backup", "--replace", "--yes")
    time.sleep(3)
    print(text)
    reply = ask(9000, "GET", "live")
    end(
        reply == ("2" if code else "1"),
        f"restore exits with {code}; GET gives {reply!r}; MiB free {[os.statvfs(n['disk']).f_bavail * 4096 >> 20 for n in nodes]}",
    )
