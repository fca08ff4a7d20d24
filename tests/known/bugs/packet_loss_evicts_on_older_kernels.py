"""Linux before 6.15 refuses a short retransmission. 1% loss everywhere must then cost no copy. The control leaves the kernel as it is,
so it passes only on 6.15 or later."""

import os
import subprocess
import tempfile
import time

from kit import CONTROL, QUORATE, cluster, end, events, shim

REFUSE = """#include <errno.h>
#include <sys/syscall.h>
#include <unistd.h>
int setsockopt(int fd, int level, int name, const void* value, unsigned size) {
  if (level == 6 && name == 45) return errno = ENOPROTOOPT, -1;
  return syscall(SYS_setsockopt, fd, level, name, value, size); }"""
with (
    tempfile.TemporaryDirectory() as d,
    cluster(env=os.environ if CONTROL else shim(d, REFUSE)) as (_, nodes),
):
    load = subprocess.Popen(
        [
            QUORATE,
            "bench",
            "127.0.0.1:9000",
            "--rate",
            "5000",
            "--keys",
            "10000",
            "--duration",
            "36",
            "--timeout",
            "10",
            "--threads",
            "1",
            "--connections",
            "60",
        ],
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
    )
    time.sleep(4)
    subprocess.run(
        ["nft", "-f", "-"],
        text=True,
        check=True,
        input="table ip t { chain c { type filter hook input priority 0; numgen random mod 100 < 1 drop; }; }",
    )
    time.sleep(30)
    subprocess.run(["nft", "flush", "ruleset"], check=True)
    code, dropped = load.wait(), len(events(9000, "evict"))
    end(
        not code and dropped <= 1,
        f"{dropped} healthy copies were dropped in 30 s; the load exits with {code}",
    )
