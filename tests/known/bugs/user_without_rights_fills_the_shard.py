"""A user with `-@all` sends TAGGED requests, whose errors are stored, and then opens connections. It must not make the nodes hold hundreds of MiB outside
`maxmemory`, nor shut another user out. The control logs in and does nothing."""

import contextlib
import os
import struct
import time
from pathlib import Path

from kit import CONTROL, C, Error, cluster, end, owner, tool


def login(port, *words, timeout=15):
    """A connection that has sent AUTH. Its `auth` is the reply."""
    c = C(port, timeout)
    c.auth = c("AUTH", *words)
    return c


def secret(root, word):
    """A file that holds this word."""
    Path(root, word).write_text(word + "\n")
    return str(Path(root, word))


def info(c, field):
    return next(
        (entry.split(":", 1)[1] for entry in c("INFO").split() if entry.startswith(field + ":")), None
    )


def memory(pid, field):
    """A figure of /proc/PID/status, in MiB."""
    return (
        next(int(entry.split()[1]) for entry in open(f"/proc/{pid}/status") if entry.startswith(field)) >> 10
    )


os.environ["QUORATE_PASSWORD"] = "admin-pw"
with cluster(shards=1, settings=["maxmemory=64mb", "maxclients=500"]) as (root, nodes):
    p, replicas = owner(nodes, "k", "admin-pw")
    admin = login(p["port"], "admin-pw")
    assert (
        tool("user", "127.0.0.1:9000", "nobody", "--add-password-file", secret(root, "pw"), "--", "on -@all")[
            0
        ]
        == 0
    )
    c = login(p["port"], "nobody", "pw")
    c("GATEWAY", "HELLO", "g")
    stop = time.time() + 40

    def tag(session, n):
        return struct.pack("<QQQQQH", session, n, 1, 0, int(time.time() * 1000), 0xFFFF)

    for session in () if CONTROL else range(1, 9999):
        last = c.pipeline([["TAGGED", tag(session, n), "x" * 120, *["y" * 60] * 3] for n in range(1, 2001)])[
            -1
        ]
        if isinstance(last, Error) or time.time() > stop:
            break
    held = int(info(admin, "gateway_reply_bytes")) >> 20
    crowd = []
    print("resident MiB of the copies:", [memory(n["pid"], "VmRSS") for n in nodes])
    with contextlib.suppress(OSError):
        for _ in () if CONTROL else range(500):
            crowd.append(login(p["port"], "nobody", "pw"))
    try:
        other = login(p["port"], "admin-pw")("SET", "k", 1)
    except OSError as e:
        other = str(e)
    end(
        held < 64 and other == "OK",
        f"with maxmemory 64mb, each copy stores {held} MiB of its replies; another user's new connection gets {other!r}",
    )
