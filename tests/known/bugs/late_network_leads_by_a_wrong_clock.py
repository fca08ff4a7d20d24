"""A machine boots with its clock an hour ahead, and its network comes up 14 s after its node. Holds of half an hour must survive.
By default the shard has one copy. With --replicas it has three, and the node is handed the lead once it is back. --control: the network is up from the start."""

import signal
import subprocess
import sys
import time

from kit import CONTROL, C, ask, children, cluster, command_of, end, owner, shim, signal_all, until

AHEAD = """#include <time.h>
#include <unistd.h>
#include <sys/syscall.h>
int clock_gettime(clockid_t c, struct timespec *t) { int r = syscall(SYS_clock_gettime, c, t); if (c == CLOCK_REALTIME || c == CLOCK_REALTIME_COARSE) t->tv_sec += 3600; return r; }"""
REPLICAS = "--replicas" in sys.argv


def nft(text):
    subprocess.run(["nft", "-f", "-"], input=text, text=True, check=True)


with cluster(replicas=2 * REPLICAS) as (root, nodes), children() as spawn:
    p, rs = owner(nodes, "{t}")
    x = rs[0] if rs else p
    argv = command_of(x)
    holds = [f"{{t}}hold{i}" for i in range(500)]
    assert set(C(p["port"]).pipeline([["SET", k, 1, "EX", 1800] for k in holds])) == {"OK"}
    env = shim(root, AHEAD)
    time.sleep(1)
    signal_all([x], signal.SIGKILL)
    time.sleep(0.5)
    ports = f"{{ {x['port']}, {x['port'] + 10000} }}"
    if not CONTROL:
        nft(
            f"table inet cut {{\n chain o {{\n type filter hook input priority 0\n th dport {ports} drop\n th sport {ports} drop\n }}\n}}\n"
        )
    spawn(argv, env=env)
    time.sleep(14)
    if not CONTROL:
        nft("delete table inet cut\n")
    healed = time.time()
    if REPLICAS:
        assert until(
            lambda: (
                x in owner(nodes, "{t}")[1]
                and C(p["port"])("SET", "{t}w", 1) == "OK"
                and "connected_slaves:2" in C(p["port"])("INFO", "replication")
            ),
            20,
        )
        time.sleep(1)
        print(C(x["port"])("CLUSTER", "FAILOVER"))
    assert until(lambda: C(x["port"])("EXISTS", "{t}none") == 0, 20)
    print(
        f"It leads {time.time() - healed:.1f} s after its network came up. Its TIME is {int(C(x['port'])('TIME')[0]) - time.time():.0f} s ahead"
    )
    assert until(lambda: int(C(x["port"])("TIME")[0]) - time.time() < 5, 30)
    print(f"Its TIME is right after {time.time() - healed:.1f} s")
    left = sum(ask(x["port"], "GET", k) == "1" for k in holds)
    end(left == 500, f"{left} of 500 holds are left")
