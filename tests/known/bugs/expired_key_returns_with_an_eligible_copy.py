"""A lone primary whose clock is 2 s ahead shows a key as expired and dies, and an eligible copy shows the key again. --control leaves it a replica."""

import os
import signal
import struct
import tempfile
import time

from kit import CONTROL, C, Error, ask, cluster, end, owner, shim, signal_all, tool, until

CLOCK = """#include <time.h>
#include <fcntl.h>
#include <unistd.h>
#include <stdlib.h>
#include <dlfcn.h>
#include <sys/mman.h>
static volatile long *ahead; static int (*real)(clockid_t, struct timespec *);
int clock_gettime(clockid_t c, struct timespec *t) {
  if (!real) { ahead = mmap(0, 8, PROT_READ, MAP_SHARED, open(getenv("AHEAD"), O_RDONLY), 0); real = dlsym(RTLD_NEXT, "clock_gettime"); }
  int r = real(c, t); if (c == CLOCK_REALTIME || c == CLOCK_REALTIME_COARSE) t->tv_sec += *ahead == getpid() ? 2 : 0; return r; }"""


def leave_alone(nodes, key):
    """One replica of each other shard is down, so that none can lend. Then both of this shard's stall."""
    primary, replicas = owner(nodes, key)
    by = {n["port"]: n for n in nodes}
    for r in ask(primary["port"], "CLUSTER", "SLOTS"):
        if r[2][1] != primary["port"]:
            os.kill(by[r[3][1]]["pid"], signal.SIGKILL)
    time.sleep(3)
    signal_all(replicas, signal.SIGSTOP)
    assert until(lambda: "refuses writes" in tool("status", "127.0.0.1:%d" % primary["port"])[1], 20)


folder = tempfile.TemporaryDirectory()
ahead = open(f"{folder.name}/ahead", "w+b", buffering=0)  # The one process whose clock is wrong.
ahead.write(bytes(8))
with cluster(shards=5, env={**shim(folder.name, CLOCK), "AHEAD": ahead.name}) as (root, nodes):
    primary, replicas = owner(nodes, "k")
    os.pwrite(ahead.fileno(), struct.pack("q", primary["pid"]), 0)
    c = C(primary["port"])
    assert c("SET", "k", "held", "EX", 15) == "OK"
    try:
        signal_all(replicas[:1], signal.SIGSTOP) if CONTROL else leave_alone(nodes, "k")
        assert c("GET", "k") == "held"
        while (got := c("GET", "k")) is not None:
            time.sleep(0.001)
        gone = time.time()
        os.kill(primary["pid"], signal.SIGKILL)
    finally:
        signal_all(replicas, signal.SIGCONT)
    heirs, seen = [C(r["port"]) for r in replicas], []
    while time.time() < gone + 3 and not seen:
        seen = [got for heir in heirs if not isinstance(got := heir("GET", "k"), Error)]
        time.sleep(0.001)
    late = time.time() - gone
end("held" not in seen, f"seen gone, and {late * 1000:.0f} ms later: {seen or 'only errors'}")
