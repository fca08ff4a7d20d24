"""An upgrade has begun with one replica, whose disk is tight. Its primary is lost during its full copy, and recover gives it the shard. It acknowledges deletions.
Then it is stopped cleanly and goes back to the last release (OLD), as docs/protocol.md allows. The keys must stay deleted. --control: it starts again on this build. It needs to mount tmpfs."""

import contextlib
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


P, OLD = list(range(9000, 9006)), os.path.abspath(os.environ.get("QUORATE_EARLIER", "build-release/quorate"))
with Fleet(flags=("--compact-after", "1mb")) as f, contextlib.ExitStack() as stack:
    f.binary = dict.fromkeys(P, OLD)
    f.create(P, "--replicas", 1)
    time.sleep(2)
    slot = C(9000)("CLUSTER", "KEYSLOT", "{a}")
    primary, replica = next(v for k, v in shards().items() if k[0] <= slot <= k[1])
    other = next(p for p in P if p not in (primary, replica))
    c = C(primary)

    def fill():
        return [c("SET", f"{{a}}{i}", os.urandom(1 << 20)) for i in range(60)]

    HOLDS = [f"{{a}}h{i}" for i in range(50)]
    c.pipeline([("SET", k, 1) for k in HOLDS + ["{a}kept"]])
    fill()
    time.sleep(2)
    f.kill([replica], 15)
    for _ in range(7):
        fill()
    folder, kept = f.root / str(replica), f.root / "kept"
    shutil.move(folder, kept)
    os.mkdir(folder)
    size = sum(x.stat().st_size for x in kept.rglob("*")) + (40 << 20)
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size}", "small-disk", folder], check=True)
    stack.callback(subprocess.run, ["umount", "-l", folder])
    subprocess.run(["cp", "-a", f"{kept}/.", folder], check=True)
    del f.binary[replica]
    f.start([replica])
    assert until(lambda: "taking a full copy" in (f.root / f"{replica}.log").read_text(), 20)
    f.kill([primary])
    time.sleep(4)

    def recover():
        return print(tool("recover", f"127.0.0.1:{other}", "--yes", "--timeout", 10)[1])

    recover()

    def served():
        return until(lambda: reply(other, "GET", "{a}kept") == "1", 8)

    if not served() or reply(other, "DEL", *HOLDS) != 50:
        end(True, "no write was acknowledged")
    f.kill([replica], 15)
    if not CONTROL:
        f.binary[replica] = OLD
    f.start([replica])
    unaided = served()
    if not unaided:
        recover()
        assert served()
    back = reply(other, "EXISTS", *HOLDS)
    end(unaided and back == 0, f"came back unaided: {unaided}; deleted keys that are back: {back} of 50")
