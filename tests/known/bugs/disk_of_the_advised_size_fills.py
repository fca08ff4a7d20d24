"""Each node has `maxmemory 64mb` and a disk of four times that, as docs/operations.md asks. 45 MB of data is overwritten at 60 MB/s for 15 s.
Afterwards the shard must serve reads and deletions. The control's disks have 2 GB. It needs to mount tmpfs."""

import contextlib
import os
import subprocess
import tempfile
import time

from kit import CONTROL, QUORATE, Error, ask, children, end, tool, until


def reply(port, *words):
    """As `ask`, but a failed connection is an error reply too."""
    try:
        return ask(port, *words)
    except OSError as e:
        return Error(f"no reply: {e}")


def private_mounts():
    """Mounts made from now on end with this script."""
    import ctypes

    assert ctypes.CDLL(None).unshare(0x20000) == 0
    subprocess.run(["mount", "--make-rprivate", "/"], check=True)


private_mounts()
with tempfile.TemporaryDirectory() as d, contextlib.ExitStack() as mounts, children() as spawn:
    for i in range(3):
        os.mkdir(f"{d}/{i}")
        subprocess.run(
            ["mount", "-t", "tmpfs", "-o", "size=2g" if CONTROL else "size=256m", "disk", f"{d}/{i}"],
            check=True,
        )
        mounts.callback(subprocess.run, ["umount", "-l", f"{d}/{i}"])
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
                "64mb",
            ]
        )
    assert tool("create", *(f"127.0.0.1:{9000 + i}" for i in range(3)))[0] == 0
    value, began, n = os.urandom(500_000), time.time(), 0
    while time.time() - began < 15:
        reply(9000, "SET", f"k{n % 90}", value)
        n += 1
        time.sleep(max(0, began + n / 120 - time.time()))
    served = until(lambda: reply(9000, "STRLEN", "k0") == 500_000 and reply(9000, "DEL", "k1") in (0, 1), 20)
    free = [os.statvfs(f"{d}/{i}").f_bavail * 4096 >> 20 for i in range(3)]
    end(
        served,
        f"served: {served}; STRLEN gives {str(reply(9000, 'STRLEN', 'k0'))[:60]!r}; MiB free {free}; status exits {tool('status', '127.0.0.1:9000')[0]}",
    )
