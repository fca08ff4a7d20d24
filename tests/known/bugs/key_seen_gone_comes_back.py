"""A key that SCAN has shown to be gone must stay gone after a failover to a node whose clock is a little behind.

The primary's wall clock is 0.8 s ahead of its replicas'. A hold expires, SCAN no longer lists it, and the primary
is killed. With --control it is EXISTS that shows the key to be gone. It needs a C compiler.
"""

import os
import signal
import tempfile
import time

from kit import CONTROL, C, Error, ask, cluster, end, owner, shim, until

AHEAD = r"""
#include <dlfcn.h>
#include <fcntl.h>
#include <string.h>
#include <time.h>
#include <unistd.h>
static int ahead;
__attribute__((constructor)) static void look(void) {
  char line[4096];
  int file = open("/proc/self/cmdline", O_RDONLY), size = read(file, line, sizeof line);
  close(file);
  ahead = size > 0 && memmem(line, size, "node-9002", 9) != 0;
}
int clock_gettime(clockid_t clock, struct timespec* time) {
  static int (*real)(clockid_t, struct timespec*);
  if (!real) real = dlsym(RTLD_NEXT, "clock_gettime");
  int result = real(clock, time);
  if (ahead && clock == CLOCK_REALTIME && (time->tv_nsec += 800000000) >= 1000000000) time->tv_nsec -= 1000000000, time->tv_sec++;
  return result;
}
"""
KEY = "{r}:hold"

with tempfile.TemporaryDirectory() as folder, cluster(shards=1, env=shim(folder, AHEAD)) as (root, nodes):
    if owner(nodes, KEY)[0]["port"] != 9002:
        assert ask(9002, "CLUSTER", "FAILOVER") == "OK"
    assert until(lambda: owner(nodes, KEY)[0]["port"] == 9002, 5)
    primary, replicas = owner(nodes, KEY)
    c = C(9002)
    assert c("SET", KEY, 250, "PX", 350) == "OK"
    there = (lambda: c("EXISTS", KEY)) if CONTROL else (lambda: c("SCAN", 0, "MATCH", "{r}*")[1])
    limit = time.time() + 5
    while there():
        assert time.time() < limit
    os.kill(primary["pid"], signal.SIGKILL)
    seen = []
    assert until(
        lambda: seen.append(ask(replicas[0]["port"], "GET", KEY)) or not isinstance(seen[-1], Error), 10
    )
    end(seen[-1] is None, f"After the key was seen to be gone, GET at the new primary gives {seen[-1]!r}")
