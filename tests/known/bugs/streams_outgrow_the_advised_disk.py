"""Each node has `maxmemory 64mb` and a disk of four times that, as docs/operations.md asks. Clients add up to 1.5 million entries of eight fields (45 MiB in memory)
to 100 streams, and then trim them with one XTRIM at a time, 30,000 times. No write may be refused, and afterwards DEL and FLUSHALL must work.
The control's fields have names of one letter. It needs loop devices."""

import collections
import contextlib
import ctypes
import os
import subprocess
import tempfile
import time

from kit import CONTROL, QUORATE, C, Error, ask, children, end, tool, until

NAMES = [
    "driver_status",
    "speed_kmh",
    "heading_degrees",
    "battery_percent",
    "passenger_count",
    "gps_accuracy_m",
    "zone_identifier",
    "surge_multiplier",
]
FIELDS = [x for i, name in enumerate(NAMES) for x in ("abcdefgh"[i] if CONTROL else name, 10 * i)]
port, errors = 9000, collections.Counter()


def run(*commands):
    """Sends a pipeline to the primary, and counts its first error."""
    global port
    for _ in range(5):
        try:
            with contextlib.closing(C(port, 8)) as c:
                replies = c.pipeline(commands)
        except OSError as e:
            replies = [Error(f"no reply: {e}")]
        error = next((r for r in replies if isinstance(r, Error)), "")
        if error.startswith("MOVED"):
            port = int(error.rsplit(":", 1)[1])
        else:
            break
    if error:
        errors[error[:56]] += 1
    return error or replies[-1]


assert ctypes.CDLL(None).unshare(0x20000) == 0
subprocess.run(["mount", "--make-rprivate", "/"], check=True)
with tempfile.TemporaryDirectory() as d, contextlib.ExitStack() as mounts, children() as spawn:
    for i in range(3):
        os.mkdir(f"{d}/{i}")
        subprocess.run(
            f"truncate -s 290M {d}/{i}.img && mkfs.ext4 -q -m0 -T largefile -b 4096 {d}/{i}.img && mount -o loop {d}/{i}.img {d}/{i}",
            shell=True,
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
    assert os.statvfs(f"{d}/0").f_bavail * 4096 >= 256 << 20
    assert tool("create", *(f"127.0.0.1:{9000 + i}" for i in range(3)))[0] == 0
    assert until(lambda: ask(9000, "SET", "x", 1) == "OK", 10)
    for n in range(3000):
        run(*[["XADD", f"s{n % 100}", "*", *FIELDS]] * 500)
        if errors.total() > 20:
            break
    used = int(C(port)("INFO", "memory").split("used_memory:")[1].split()[0]) >> 20
    print(f"{n * 500} entries, {used} MiB of 64 in memory; errors of XADD: {dict(errors)}")
    refused, n, limit = errors.total(), 0, time.time() + 120
    errors.clear()
    while (
        time.time() < limit and n < 30000 and errors.total() < 20
    ):  # Each drops the oldest entry of a stream.
        length = run(["XLEN", f"s{n % 100}"])
        if not isinstance(length, Error):
            run(["XTRIM", f"s{n % 100}", "MAXLEN", length - 1])
        n += 1
    print(f"{n} trims; errors: {dict(errors)}")
    served = until(lambda: run(["DEL", "s1"]) in (0, 1) and run(["FLUSHALL"]) == "OK", 20)
    free = [os.statvfs(f"{d}/{i}").f_bavail * 4096 >> 20 for i in range(3)]
    end(
        served and not refused,
        f"deletions served: {served}; DEL gives {run(['DEL', 's2'])!r}; XLEN gives {run(['XLEN', 's3'])!r}; MiB free {free}",
    )
