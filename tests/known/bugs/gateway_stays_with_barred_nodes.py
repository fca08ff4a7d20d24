"""A rack is cut off from the rest, and is recovered. A gateway reaches both sides. The cut heals, and the left-out nodes bar themselves.
The gateway must then serve from the recovered cluster, and its subscriber must get a message or be closed. --control: the left-out nodes are killed instead."""

import shutil
import subprocess
import tempfile
import time
from pathlib import Path

from kit import CONTROL, QUORATE, C, Error, ask, end, gw, shim, tool, until

AHEAD = """#include <time.h>
#include <dlfcn.h>
#include <stdlib.h>
int clock_gettime(clockid_t c, struct timespec *t) {
  static int (*real)(clockid_t, struct timespec *); static long by; if (!real) { by = atol(getenv("AHEAD")); real = dlsym(RTLD_NEXT, "clock_gettime"); }
  int r = real(c, t); if (c == CLOCK_REALTIME || c == CLOCK_REALTIME_COARSE) {
    long ns = t->tv_sec * 1000000000L + t->tv_nsec + by * 1000000L; t->tv_sec = ns / 1000000000L; t->tv_nsec = ns % 1000000000L; }
  return r; }"""


class Fleet:
    """Nodes by port. The rack is the port modulo 3, and each process has its port as its group."""

    def __init__(self, host=lambda p: f"h{p}", ahead=lambda p: 0, flags=()):
        self.host, self.ahead, self.flags, self.procs, self.binary = host, ahead, flags, {}, {}

    def __enter__(self):
        self.root, self.rings = Path(tempfile.mkdtemp()), Path(tempfile.mkdtemp(dir="/dev/shm"))
        self.env = shim(self.root, AHEAD)
        return self

    def __exit__(self, *_):
        self.kill(list(self.procs))
        shutil.rmtree(self.root)
        shutil.rmtree(self.rings)

    def start(self, ps):
        for p in ps:
            (self.rings / str(p)).mkdir(exist_ok=True)
            log = open(self.root / f"{p}.log", "a")
            argv = [
                self.binary.get(p, QUORATE),
                "node",
                "--dir",
                self.root / str(p),
                "--port",
                p,
                "--rack",
                "abc"[p % 3],
                "--host",
                self.host(p),
                "--maxmemory",
                "200mb",
                "--ring-folder",
                self.rings / str(p),
                "--join",
                "127.0.0.1:9000,127.0.0.1:9001,127.0.0.1:9002",
                *self.flags,
            ]
            self.procs[p] = subprocess.Popen(
                list(map(str, argv)),
                stdout=log,
                stderr=log,
                group=p,
                env={**self.env, "AHEAD": str(int(1000 * self.ahead(p)))} if self.ahead(p) else None,
            )

    def signal(self, ps, how):
        for p in ps:
            self.procs[p].send_signal(how)

    def kill(self, ps, how=9, power=False):
        if how == 9:
            self.signal(ps, 19)
        self.signal(ps, how)
        for p in ps:
            self.procs.pop(p).wait()
            if power:
                shutil.rmtree(self.rings / str(p))

    def create(self, ps, *flags):
        self.start(ps)
        code, text = tool("create", *(flags or ("--replicas", 2)), *(f"127.0.0.1:{p}" for p in ps))
        assert code == 0, text


def reply(port, *words):
    try:
        return ask(port, *words)
    except OSError as e:
        return Error(f"no reply: {e}")


def shards(port=9000):
    """Each range's ports, the primary's first."""
    return {(r[0], r[1]): [x[1] for x in r[2:]] for r in C(port)("CLUSTER", "SLOTS")}


def nft(rules):
    subprocess.run(
        ["nft", "-f", "-"],
        text=True,
        check=True,
        input=f"table ip t {{ chain c {{ type filter hook input priority 0;\n{rules}\n}}\n}}",
    )


def heal():
    subprocess.run(["nft", "flush", "ruleset"], check=True)


def show(port=9000):
    print(
        tool("status", f"127.0.0.1:{port}")[1],
        tool("events", f"127.0.0.1:{port}")[1][-3500:],
        sep="\n",
        flush=True,
    )


P = list(range(9000, 9009))
small, large = P[0::3], [p for p in P if p % 3]
with Fleet() as f:
    f.create(P)
    time.sleep(3)
    assert ask(9000, "SET", "k", "old") == "OK"
    with gw([{"port": p} for p in P]):

        def G(ps):
            return "{" + ",".join(map(str, ps)) + "}"

        def D(ps):
            return G(ps + [p + 10000 for p in ps])

        nft(
            f"}}\nchain o {{ type filter hook output priority 0;\nmeta skgid {G(small)} th dport {D(large)} drop\nmeta skgid {G(large)} th dport {D(small)} drop"
        )
        time.sleep(6)
        assert tool("recover", "127.0.0.1:9000", "--yes", "--timeout", 10)[0] == 0
        subscribers = {"gateway": C(8990), "node": C(9001)}
        for c in subscribers.values():
            c("SUBSCRIBE", "ch")
        if CONTROL:
            f.kill(large)
        heal()
        assert until(lambda: reply(9000, "GET", "k") == "old", 10)
        served = (
            until(lambda: reply(8990, "GET", "k") == "old", 0)
            or time.sleep(5)
            or until(lambda: reply(8990, "GET", "k") == "old", 25)
        )
        reply(9000, "PUBLISH", "ch", "hi")
        deaf = [name for name, c in subscribers.items() if not c.ready(1)]
        said = f"GET at the gateway: {reply(8990, 'GET', 'k')!r}; PUBLISH there: {reply(8990, 'PUBLISH', 'other', 1)!r}; open subscribers that missed a message: {deaf}"
        if not CONTROL:
            f.kill(large)
            print(
                "served once the barred nodes are stopped:",
                until(lambda: reply(8990, "GET", "k") == "old", 15),
            )
        end(served and not deaf, said)
