"""After a power cut, one of a shard's three disks needs 30 s to read its data. The nodes have restart-without-silent.
Right: the other two copies serve, as they do if that node stays away. In the control it does stay away."""

import os
import time

import kit
from tools_kit import must

SLOW_DISK = """#include <sys/syscall.h>
#include <unistd.h>
ssize_t pread(int file, void *into, size_t size, off_t at) {
  usleep(size / 4);
  return syscall(SYS_pread64, file, into, size, at);
}"""
NODES = [9000, 9001, 9002]
with kit.Fleet(flags=["--restart-without-silent", "yes", "--restart-wait", "1s"]) as fleet:
    fleet.create(NODES)
    assert kit.until(lambda: kit.reply(9000, "SET", "hold", "12.50") == "OK", 20)
    for n in range(120):
        assert kit.until(lambda: kit.reply(9000, "SET", n, os.urandom(1 << 20)) == "OK", 20)
    time.sleep(3)
    must("wait", "127.0.0.1:9000")
    ((*quick, slow),) = kit.shards().values()
    fleet.kill(NODES, power=True)
    if not kit.CONTROL:
        fleet.env = kit.shim(fleet.root, SLOW_DISK)
        fleet.start([slow])
        assert kit.until(lambda: kit.ask(slow, "PING"), 30)
    fleet.env = None
    fleet.start(quick)
    served = kit.until(lambda: kit.reply(quick[0], "GET", "hold") == "12.50", 12)
    kit.end(served, f"GET gives {kit.reply(quick[0], 'GET', 'hold')}")
