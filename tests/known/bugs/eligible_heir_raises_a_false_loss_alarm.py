"""A lone primary with a write in doubt gives a spare a full copy, and dies before it admits it. An eligible copy takes over. No node may claim that committed writes were lost.
The spare's syncs take 0.3 s, which widens the window. --control: no write is in doubt."""

import shutil
import subprocess
import tempfile
import time
from pathlib import Path

from kit import CONTROL, QUORATE, C, Error, ask, end, shim, tool, until


class Fleet:
    """Nodes by port. The rack is the port modulo 3, and each process has its port as its group."""

    def __init__(self, host=lambda p: f"h{p}", flags=()):
        self.env = None
        self.host, self.flags, self.procs, self.binary = host, flags, {}, {}

    def __enter__(self):
        self.root, self.rings = Path(tempfile.mkdtemp()), Path(tempfile.mkdtemp(dir="/dev/shm"))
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
                list(map(str, argv)), stdout=log, stderr=log, group=p, env=self.env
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


def nft(text):
    subprocess.run(["nft", "-f", "-"], text=True, check=True, input=text)


SLOW = """#include <dlfcn.h>
#include <unistd.h>
#define W(n) int n(int fd) { static int (*r)(int); if (!r) r = dlsym(RTLD_NEXT, #n); usleep(300000); return r(fd); }
W(fsync) W(fdatasync)"""
P, SPARE, key = list(range(9000, 9009)), 9009, "b"
with Fleet(flags=("--compact-after", "1mb")) as f:
    f.create(P)
    time.sleep(2)
    (lone, *eligible), *others = shards().values()
    c = C(lone)
    for i in range(1500):
        c("SET", "{b}filler", "x" * 100000)  # So that the stream's start is gone.
    assert c("SET", key, "old") == "OK"
    f.kill([v[1] for v in others])
    time.sleep(2)  # So that no shard can lend a replica.
    f.kill(eligible)
    if not CONTROL:
        print(c("SET", key, "in doubt"))
    assert until(lambda: "refuses writes" in tool("status", f"127.0.0.1:{lone}")[1], 20)
    f.env = shim(f.root, SLOW)
    f.start([SPARE])
    f.env = None
    assert until(lambda: "taking a full copy of shard 0" in (f.root / f"{SPARE}.log").read_text(), 20), (
        f.root / f"{SPARE}.log"
    ).read_text()
    time.sleep(0.15)
    f.kill([lone])
    f.start(eligible)
    assert until(lambda: reply(eligible[0], "SET", "{b}2", 1) == "OK", 20), tool(
        "status", f"127.0.0.1:{SPARE}"
    )[1]
    time.sleep(5)
    alarms = [
        line for line in tool("status", f"127.0.0.1:{eligible[0]}")[1].splitlines() if "overruled" in line
    ]
    end(not alarms, f"GET gives {reply(eligible[0], 'GET', key)}; alarms: {alarms}")
