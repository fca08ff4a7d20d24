"""One replica's machine is an hour ahead, and then its primary dies. Holds of half an hour must survive, and status must say so."""

import signal
import time

from kit import C, ask, children, cluster, command_of, end, owner, shim, signal_all, tool

AHEAD = """#include <time.h>
#include <unistd.h>
#include <sys/syscall.h>
int clock_gettime(clockid_t c, struct timespec *t) { int r = syscall(SYS_clock_gettime, c, t); if (c == CLOCK_REALTIME || c == CLOCK_REALTIME_COARSE) t->tv_sec += 3600; return r; }"""
with cluster() as (root, nodes), children() as spawn:
    p, (x, y) = owner(nodes, "{t}")
    argv = command_of(x)
    holds = [f"{{t}}hold{i}" for i in range(500)]
    C(p["port"]).pipeline([["SET", k, 1, "EX", 1800] for k in holds])
    signal_all([x], signal.SIGKILL)
    time.sleep(0.5)
    spawn(argv, env=shim(root, AHEAD))
    time.sleep(6)
    told = "clock" in tool("status", f"127.0.0.1:{y['port']}")[1].lower()
    C(x["port"])("CLUSTER", "FAILOVER")
    time.sleep(2)
    if owner(nodes, "{t}")[0] is p:
        signal_all([p], signal.SIGKILL)
        time.sleep(2)
    left = sum(ask(y["port"], "GET", k) == "1" for k in holds)
    end(left == 500 and told, f"{left} of 500 holds are left; status names the clock: {told}")
