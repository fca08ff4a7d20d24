"""One of three hosts is down, and another's clock runs slow. No node restarts. --control: the third host stays up."""

import tempfile
import time

from kit import CONTROL, ask, children, end, owner, shim, tool, until

RATE, SECONDS = 0.014, 110
SLOW = (
    """#include <time.h>
#include <stdlib.h>
#include <dlfcn.h>
static int (*real)(clockid_t, struct timespec *); static double from;
int clock_gettime(clockid_t c, struct timespec *t) {  /* From the moment FROM on, the wall clock runs slow. */
  if (!real) { from = atof(getenv("FROM")); real = dlsym(RTLD_NEXT, "clock_gettime"); }
  int r = real(c, t); struct timespec m; real(CLOCK_MONOTONIC, &m); double late = (m.tv_sec + m.tv_nsec / 1e9 - from) * %f;
  if (late > 0 && (c == CLOCK_REALTIME || c == CLOCK_REALTIME_COARSE)) { long long n = t->tv_sec * 1000000000LL + t->tv_nsec - (long long)(late * 1e9); t->tv_sec = n / 1000000000; t->tv_nsec = n %% 1000000000; }
  return r; }"""
    % RATE
)
with (
    tempfile.TemporaryDirectory() as root,
    tempfile.TemporaryDirectory(dir="/dev/shm") as rings,
    children() as spawn,
):
    slow = {**shim(root, SLOW), "FROM": str(time.monotonic() + 6)}

    def start(p):
        return spawn(
            [
                "quorate",
                *map(
                    str,
                    [
                        "node",
                        "--dir",
                        f"{root}/{p}",
                        "--port",
                        p,
                        "--rack",
                        "abc"[p % 3],
                        "--host",
                        "abc"[p % 3],
                        "--ring-folder",
                        rings,
                        "--join",
                        "127.0.0.1:9000,127.0.0.1:9001",
                    ],
                ),
            ],
            env=slow if p % 3 == 1 else None,
        )

    nodes = {p: start(p) for p in range(9000, 9009)}
    assert tool("create", "--replicas", 2, *(f"127.0.0.1:{p}" for p in nodes))[0] == 0
    time.sleep(3)
    third = [] if CONTROL else [9002, 9005, 9008]
    for p in third:
        nodes[p].kill()
    time.sleep(SECONDS)
    by = [{"port": p} for p in nodes]
    key = next(k for k in range(100) if owner(by, k)[0]["port"] % 3 == 0)  # Its primary's own clock is right.
    assert ask(9000, "SET", key, 1, "PX", 2000) == "OK"
    t0 = time.time()
    behind = t0 + 2 - ask(9000, "PEXPIRETIME", key) / 1000
    blamed = [line.strip() for line in tool("status", "127.0.0.1:9000")[1].splitlines() if "clock" in line][
        :1
    ]
    for p in third:
        start(p)
    until(lambda: ask(9000, "GET", key) is None, 5)
    end(
        behind < 1,
        f"the cluster's time is {behind:.2f} s behind; a hold of 2 s lasted {time.time() - t0:.2f} s; status: {blamed}",
    )
