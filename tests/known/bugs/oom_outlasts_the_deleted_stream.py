"""Three nodes with maxmemory 64mb on disks of 256 MiB hold 45 MiB of strings. A stream with long field names grows until the disks give OOM, and is then deleted.
Writes must be taken again within 15 s. --control: the stream is deleted at half that size, before any OOM. It needs to mount tmpfs."""

import contextlib
import ctypes
import os
import subprocess
import tempfile
import time

from kit import CONTROL, QUORATE, C, Error, children, end, owner, tool, until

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
    fields = [x for i in range(8) for x in (f"vehicle.telemetry.battery.cell_{i}.charge_percent" * 3, i)]
    assert all(c("SET", f"{{a}}{i}", os.urandom(50000)) == "OK" for i in range(820))
    batches, refused_since = 0, None
    while batches < (60 if CONTROL else 130) and not (refused_since and time.time() > refused_since + 3):
        if isinstance(c.pipeline([("XADD", "{a}s", "*", *fields)] * 500)[-1], Error):
            refused_since = refused_since or time.time()
            time.sleep(0.1)
        else:
            batches += 1
            refused_since = None
    assert c("DEL", "{a}s") == 1
    right = until(lambda: c("SET", "k", 1) == "OK", 15)
    print(tool("status", "127.0.0.1:9000")[1])
    free = [os.statvfs(n["disk"]).f_bavail * 4096 >> 20 for n in nodes]
    end(
        right,
        f"{batches * 500} entries, then DEL; SET: {c('SET', 'k', 1)!r}; {c('INFO', 'memory').split()[3]}; MiB free: {free}",
    )
