"""Twelve nodes on four hosts (HOSTS). One host's clock steps 2 s ahead. Every node is killed, and another host stays down. The shards must come back.
--control: no clock is wrong."""

import os
import shutil
import subprocess
import tempfile
import time
from pathlib import Path

from kit import CONTROL, QUORATE, C, Error, ask, end, shim, tool, until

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


H = int(os.environ.get("HOSTS", 4))
P = list(range(9000, 9012))
KEYS = [f"k{i}" for i in range(20)]
with Fleet(host=lambda p: f"h{p % H}") as f:
    f.create(P, "--shards", 3)
    time.sleep(3)
    assert all(ask(9000, "SET", k, 1) == "OK" for k in KEYS)
    time.sleep(1)
    f.kill(P)
    f.ahead = lambda p: 2 if p % H == 1 and not CONTROL else 0
    f.start([p for p in P if p % H != H - 1])
    began = time.time()
    back = until(lambda: all(reply(9000, "GET", k) == "1" for k in KEYS), 25)
    took = time.time() - began
    show()
    end(back, f"back: {back} after {took:.0f} s; GET: {reply(9000, 'GET', 'k0')}")
