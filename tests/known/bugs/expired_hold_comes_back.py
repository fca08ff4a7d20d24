"""KEYS and SCAN show that holds have expired. A replica whose clock is 0.8 s behind takes over, and GET must not find them again."""

import signal
import time

from kit import CONTROL, C, Error, children, cluster, command_of, end, owner, shim, signal_all, tool, until

BEHIND = """#include <time.h>
#include <unistd.h>
#include <sys/syscall.h>
int clock_gettime(clockid_t c, struct timespec *t) { int r = syscall(SYS_clock_gettime, c, t);
  if ((c == CLOCK_REALTIME || c == CLOCK_REALTIME_COARSE) && (t->tv_nsec -= 800000000) < 0) { t->tv_nsec += 1000000000; t->tv_sec--; } return r; }"""
with cluster(shards=1) as (root, nodes), children() as spawn:
    p, (x, _) = owner(nodes, "a")
    argv = command_of(x)
    holds = [f"hold:{i}" for i in range(1000)]
    signal_all([x], signal.SIGKILL)
    time.sleep(0.5)
    spawn(argv, env=shim(root, BEHIND))
    c = C(p["port"])
    for i in range(0, 200000, 2000):
        c.pipeline([["SET", f"trip:{i + j}", 1, "EX", 3600] for j in range(2000)])
    assert tool("wait", f"127.0.0.1:{x['port']}", timeout=60)[0] == 0
    heir, due = C(x["port"]), int(time.time() * 1000) + 1500
    c.pipeline([["SET", k, "12.50", "PXAT", due] for k in holds])
    before = len(c("KEYS", "hold:*"))
    time.sleep(max(0, due / 1000 + 0.01 - time.time()))
    if CONTROL:
        c.pipeline([["EXISTS", k] for k in holds])  # These see them gone by name.
    listed, (_, scanned) = c.pipeline([["KEYS", "hold:*"], ["SCAN", 0, "MATCH", "hold:*", "COUNT", 1000000]])
    heir("CLUSTER", "FAILOVER")
    assert until(lambda: not isinstance(heir("GET", "a"), Error), 5)
    back, late = heir.pipeline([["GET", k] for k in holds]).count("12.50"), time.time() - due / 1000
    assert before == 1000 and not listed and not scanned and late < 0.8, (
        before,
        len(listed),
        len(scanned),
        late,
    )
    end(
        not back,
        f"KEYS listed 1000 holds, and then KEYS and SCAN listed none; after the hand-over, {late:.2f} s past their end, GET finds {back}",
    )
