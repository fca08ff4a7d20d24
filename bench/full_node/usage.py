"""How much memory a process takes that the kernel cannot reclaim, which is what a control group kills for."""

import contextlib
import ctypes
import os
import re
import subprocess
from collections.abc import Collection, Iterator
from pathlib import Path
from typing import NamedTuple

CACHESTAT = 451  # The system call, from Linux 6.5 on.
KERNEL_BYTES_A_SOCKET = 4096
KERNEL_BYTES_A_THREAD = 32 << 10
LIBC = ctypes.CDLL(None, use_errno=True)

Usage = dict[str, int]  # Bytes, by kind.


class Socket(NamedTuple):
    port: int
    inode: int
    held: int


def sizes_in(path: str) -> dict[str, int]:
    return {name: int(size) << 10 for name, size in re.findall(r"(\w+):\s*(\d+) kB", Path(path).read_text())}


def all_sockets() -> list[Socket]:
    """Including those that wait to be accepted, and closed ones that still hold output."""
    shown = subprocess.run(["ss", "-HOtmne"], capture_output=True, text=True, check=True).stdout
    pattern = r"^\S+ +\d+ +\d+ +\S+:(\d+) .*? ino:(\d+) .*?skmem:\(r(\d+),.*?,f(\d+),w(\d+),"
    return [
        Socket(int(port), int(inode), sum(map(int, sizes)) + KERNEL_BYTES_A_SOCKET)
        for port, inode, *sizes in re.findall(pattern, shown, re.MULTILINE)
    ]


def descriptors(pid: int) -> Iterator[str]:
    for entry in os.scandir(f"/proc/{pid}/fd"):
        with contextlib.suppress(OSError):
            yield os.readlink(entry)


def dirty_cache(folder: Path) -> int:
    pages, whole, counts = 0, (ctypes.c_uint64 * 2)(), (ctypes.c_uint64 * 5)()
    for path in folder.rglob("*"):
        with contextlib.suppress(OSError), path.open("rb") as file:
            assert LIBC.syscall(CACHESTAT, file.fileno(), whole, counts, 0) == 0, "this needs Linux 6.5"
            pages += counts[1] + counts[2]
    return pages << 12


def of_process(pid: int, folder: Path, ports: Collection[int], sockets: list[Socket]) -> Usage:
    status, own = sizes_in(f"/proc/{pid}/status"), set(descriptors(pid))
    return {
        "anonymous": status["RssAnon"],
        "ring": status["RssShmem"],
        "code": status["RssFile"],
        "tables": status["VmPTE"] + len(os.listdir(f"/proc/{pid}/task")) * KERNEL_BYTES_A_THREAD,
        "sockets": sum(
            each.held for each in sockets if each.port in ports or f"socket:[{each.inode}]" in own
        ),
        "dirty": dirty_cache(folder),
    }


def take_resident_peak(pid: int) -> Usage:
    """The kernel's own record since the last call, which sees what falls between samples."""
    status = sizes_in(f"/proc/{pid}/status")
    Path(f"/proc/{pid}/clear_refs").write_text("5")
    return {"resident": status["VmHWM"], "tables": status["VmPTE"]}


def of_machine(pid: int) -> Usage:
    """For a node that has a machine to itself. The sum is all that the machine could not give to a program."""
    machine, status = sizes_in("/proc/meminfo"), sizes_in(f"/proc/{pid}/status")
    usage = {
        "anonymous": status["RssAnon"],
        "ring": status["RssShmem"],
        "tables": status["VmPTE"],
        "sockets": int(re.findall(r"TCP:.* mem (\d+)", Path("/proc/net/sockstat").read_text())[0]) << 12,
    }
    others = machine["MemTotal"] - machine["MemAvailable"] - sum(usage.values())
    return usage | {"dirty": machine["Dirty"] + machine["Writeback"], "others": others}


def describe(usage: Usage, limit: int) -> str:
    parts = ", ".join(f"{kind} {size >> 20}" for kind, size in usage.items())
    return f"{sum(usage.values()) / limit:6.1%} ({parts} MiB)"
