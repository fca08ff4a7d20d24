"""Watches a process's memory from outside, and gives nodes a small share of the memory."""

import contextlib
import ctypes
import os
import resource
import subprocess
import time
from pathlib import Path

from kit import C, Error

MB = 1 << 20
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)


def containers(mib):
    """Each node that starts from now on reads that its container has this limit. The files lie in this script's own mount namespace, so the kernel enforces nothing."""
    assert ctypes.CDLL(None).unshare(0x20000) == 0
    subprocess.run(["mount", "--make-rprivate", "/"], check=True)
    subprocess.run(["mount", "-t", "tmpfs", "limits", "/sys/fs/cgroup"], check=True)
    os.mkdir("/sys/fs/cgroup/memory")
    for name in ("memory.max", "memory/memory.limit_in_bytes"):
        Path("/sys/fs/cgroup", name).write_text(f"{mib * MB}\n")


def resident(pid, fields=("RssAnon", "RssShmem")):
    """MiB of anonymous and shared memory, or 0 if the process has ended."""
    try:
        return (
            sum(int(line.split()[1]) for line in open(f"/proc/{pid}/status") if line.startswith(fields)) >> 10
        )
    except OSError:
        return 0


def fill(port, size=100_000, prefix="fill"):
    """Writes until the shard has answered OOM for a while."""
    with contextlib.closing(C(port)) as c:
        refused = 0
        for i in range(100_000):
            if isinstance(reply := c("SET", f"{prefix}{i}", "x" * size), Error):
                assert reply.startswith("OOM"), reply
                if (refused := refused + 1) == 5:
                    return i
                time.sleep(0.1)
            else:
                refused = 0
    raise RuntimeError("the shard never filled")
