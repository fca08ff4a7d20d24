"""With ack-after memory, every node's fsync takes 1.2 s (a preloaded shim), and a resharding is begun. Does any range move in 45 s? --control: 0.7 s."""

import contextlib
import os
import subprocess
import tempfile
import time

from kit import CONTROL, cluster, end, shim, tool

with tempfile.TemporaryDirectory() as d:
    env = shim(
        d,
        """#include <unistd.h>
#include <sys/syscall.h>
static void w(){ if(access("%s/slow",0)==0) usleep(%d); }
int fsync(int f){w();return syscall(SYS_fsync,f);} int fdatasync(int f){w();return syscall(SYS_fdatasync,f);}"""
        % (d, 700000 if CONTROL else 1200000),
    )
    with cluster(env=env, settings=["ack-after=memory"]) as (root, nodes):
        time.sleep(3)
        open(d + "/slow", "w").close()
        with contextlib.suppress(subprocess.TimeoutExpired):
            tool("reshard", "--yes", "--shards", 2, "127.0.0.1:9000", timeout=45)
        text = tool("events", "127.0.0.1:9000")[1]
        os.unlink(d + "/slow")
        print(text[-900:])
        end(
            text.count("are taken over"),
            f"{text.count('the target has them all')} ranges were copied, and {text.count('are taken over')} moved",
        )
