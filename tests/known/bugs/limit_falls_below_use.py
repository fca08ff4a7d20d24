"""The nodes see a machine of 600 MiB, and the shard is 86% full. One more node starts on that machine, as the alert advises. Later `quorate set maxmemory 24`
is typed with no unit. Neither may make writes fail. The control does neither. It needs a C compiler."""

import subprocess
import tempfile
import time

from kit import CONTROL, C, children, cluster, command_of, end, owner, shim, tool


def info(c, field):
    return next(
        (entry.split(":", 1)[1] for entry in c("INFO").split() if entry.startswith(field + ":")), None
    )


SMALL = """#include <dlfcn.h>
#include <unistd.h>
long sysconf(int name) { return name == _SC_PHYS_PAGES ? 600 * 256 : ((long (*)(int))dlsym(RTLD_NEXT, "sysconf"))(name); }"""
with tempfile.TemporaryDirectory() as d:
    env = shim(d, SMALL)
    with cluster(shards=1, env=env) as (root, nodes), children() as spawn:
        time.sleep(2)
        p = owner(nodes, "k")[0]
        c = C(p["port"])

        def limit():
            return int(c("CONFIG", "GET", "maxmemory")[1])

        first, n = limit(), 0
        while int(info(c, "used_memory")) < first * 0.86:
            assert c("SET", f"k{(n := n + 1)}", "x" * 500_000) == "OK"
        a = command_of(p)
        a[a.index("--port") + 1] = "9003"
        a[a.index("--dir") + 1] += ".new"
        if not CONTROL:
            spawn(a, env=env)
        time.sleep(5)
        second, got = limit(), [c("SET", "hold", 1)]
        tool("set", "127.0.0.1:9000", "maxmemory", "200mb")
        code = (
            None if CONTROL else tool("set", "127.0.0.1:9000", "maxmemory", 24, stdin=subprocess.DEVNULL)[0]
        )
        got.append(c("SET", "hold", 1))
        end(
            got == ["OK", "OK"],
            f"the limit went from {first >> 20} to {second >> 20} MiB, and SET gets {got[0][:3]}; `set maxmemory 24` exits {code}, and SET gets {got[1][:3]}",
        )
