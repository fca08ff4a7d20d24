"""A Valkey primary with two replicas, whose disks take 0.4 s to sync, has fare holds that are about to expire. When `migrate --follow` says "Send the clients
there now", a client renews them at Quorate. The control waits for the command's exit first. It needs VALKEY_BIN."""

import contextlib
import os
import signal
import subprocess
import time

from kit import CONTROL, QUORATE, C, cluster, end, owner, shim, until

SLOW = "#include <unistd.h>\n#include <sys/syscall.h>\nint fsync(int fd) { usleep(400000); return syscall(SYS_fsync, fd); }"
with cluster(shards=1) as (root, nodes), contextlib.ExitStack() as stack:
    slow = shim(root, SLOW)
    for port in 8000, 8001, 8002:
        (root / f"{port}.conf").write_text(
            f"port {port}\ndir {root}\ndbfilename {port}.rdb\nsave ''\nrepl-diskless-sync-delay 0\n"
            + "replicaof 127.0.0.1 8000\n" * (port != 8000)
        )
        stack.callback(
            subprocess.Popen(
                [f"{os.environ['VALKEY_BIN']}/valkey-server", root / f"{port}.conf"],
                stdout=subprocess.DEVNULL,
                env=slow if port != 8000 else None,
            ).kill
        )
    assert until(lambda: all("master_link_status:up" in C(p)("INFO") for p in (8001, 8002)), 30)
    migrate = subprocess.Popen(
        [QUORATE, "migrate", "--from", "127.0.0.1:8000", "--to", "127.0.0.1:9000", "--follow"],
        stdout=subprocess.PIPE,
        text=True,
    )
    stack.callback(migrate.kill)

    def await_line(start):
        return next(line for line in migrate.stdout if line.startswith(start))

    await_line("Ready")
    holds = [f"hold:{i}" for i in range(200)]
    C(8000).pipeline([["SET", k, "old", "PX", 100 + 20 * i] for i, k in enumerate(holds)])
    migrate.send_signal(signal.SIGINT)
    await_line("The target has every change. Send the clients there now")
    said_at = time.time()
    if CONTROL:
        migrate.wait(30)
    target = C(owner(nodes, "x")[0]["port"])
    assert set(target.pipeline([["SET", k, "renewed", "EX", 3600] for k in holds])) == {"OK"}
    code = migrate.wait(30)
    took = time.time() - said_at
    lost = sum(v != "renewed" for v in target.pipeline([["GET", k] for k in holds]))
    end(
        lost == 0,
        f"migrate exits with {code}, {took:.1f} s after that line. {lost} of 200 acknowledged writes are gone",
    )
