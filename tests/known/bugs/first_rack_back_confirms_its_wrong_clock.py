"""Nine hosts in three racks, and one rack's clocks are an hour ahead. All nodes are killed, and that rack is back first. --control: it is back last."""

import tempfile
import time

from kit import CONTROL, C, ask, children, end, shim, tool, until

AHEAD = """#include <time.h>
#include <dlfcn.h>
int clock_gettime(clockid_t c, struct timespec *t) {
  static int (*real)(clockid_t, struct timespec *); if (!real) real = dlsym(RTLD_NEXT, "clock_gettime");
  int r = real(c, t); if (c == CLOCK_REALTIME || c == CLOCK_REALTIME_COARSE) t->tv_sec += 3600; return r; }"""
PORTS, HOLDS = range(9000, 9009), [f"hold:{i}" for i in range(300)]
with (
    tempfile.TemporaryDirectory() as root,
    tempfile.TemporaryDirectory(dir="/dev/shm") as rings,
    children() as spawn,
):
    ahead, wrong, right = shim(root, AHEAD), [p for p in PORTS if p % 3 == 0], [p for p in PORTS if p % 3]

    def start(ps, env=None):
        return [
            spawn(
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
                            f"h{p}",
                            "--ring-folder",
                            rings,
                            "--join",
                            "127.0.0.1:9001,127.0.0.1:9002",
                        ],
                    ),
                ],
                env=env,
            )
            for p in ps
        ]

    def left():
        replies = [ask(9001, "EXISTS", k) for k in HOLDS]
        return sum(replies) if all(r in (0, 1) for r in replies) else None

    nodes = start(right) + start(wrong, ahead)
    assert tool("create", "--replicas", 2, *(f"127.0.0.1:{p}" for p in PORTS))[0] == 0
    time.sleep(2)
    assert all(ask(9001, "SET", k, 1, "EX", 1800) == "OK" for k in HOLDS)
    time.sleep(1)
    # While the cluster runs, the median outvotes that rack.
    assert left() == len(HOLDS) and all(abs(int(C(p)("TIME")[0]) - time.time()) < 2 for p in PORTS)
    for turn in range(1, 4):
        for n in nodes:
            n.kill()
        for n in nodes:
            n.wait()
        nodes = start(right) if CONTROL else start(wrong, ahead)
        time.sleep(5)
        nodes += start(wrong, ahead) if CONTROL else start(right)
        assert until(lambda: left() is not None, 20)
        errors = [round(int(C(p)("TIME")[0]) - time.time() + 0.5) for p in PORTS]
        time.sleep(2)
        assert until(lambda: left() is not None, 20)
        if (count := left()) != len(HOLDS):
            break
    end(
        count == len(HOLDS),
        f"after restart {turn}, {count} of {len(HOLDS)} holds of 30 minutes are left; the nodes' TIME was off by {errors} s when all served",
    )
