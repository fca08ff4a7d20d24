"""A primary is left alone, and two other nodes' folders are copied then. It is cut off, and an eligible copy takes over and takes a write. All other nodes lose power.
Those two start on their older folders, the cut ends, and the intact nodes start 10 s later. No old value may be served.
--control: the primary is killed and restarted before the cut ends."""

import os
import shutil
import subprocess
import tempfile
import time
from pathlib import Path

from kit import CONTROL, QUORATE, C, Error, ask, end, tool, until


class Fleet:
    """Nodes by port. The rack is the port modulo 3, and each process has its port as its group."""

    def __init__(self, host=lambda p: f"h{p}", flags=()):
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
            self.procs[p] = subprocess.Popen(list(map(str, argv)), stdout=log, stderr=log, group=p)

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


P, key = list(range(9000, 9009)), "b"
with Fleet() as f:
    f.create(P)
    time.sleep(2)
    (lone, *eligible), *others = shards().values()
    assert ask(lone, "SET", key, "old") == "OK"
    f.kill([v[1] for v in others])
    time.sleep(2)  # So that no shard can lend a replica.
    f.signal(eligible, 19)
    assert until(lambda: "refuses writes" in tool("status", f"127.0.0.1:{lone}")[1], 20)
    time.sleep(2)
    older = [v[0] for v in others]
    for p in older:
        shutil.copytree(f.root / str(p), f.root / f"{p}-copy")
    nft(
        f"table ip t {{ chain c {{ type filter hook input priority 0; th dport {{ {lone}, {lone + 10000} }} drop; udp sport {lone + 10000} drop; }}; }}"
    )
    time.sleep(1)
    f.signal(eligible, 18)
    if not until(lambda: reply(older[0], "SET", key, "new") == "OK", 15):
        end(True, "no copy took over, so there is nothing to lose")
    time.sleep(3)
    f.kill([p for p in f.procs if p != lone], power=True)
    for p in older:
        shutil.rmtree(f.root / str(p))
        os.rename(f.root / f"{p}-copy", f.root / str(p))
    if CONTROL:
        f.kill([lone])
        f.start([lone])
    nft("flush ruleset")
    time.sleep(1)
    f.start(older)
    until(lambda: reply(lone, "GET", key) == "old", 10)
    early = reply(lone, "GET", key)
    if "SHOW" in os.environ:
        print(tool("events", f"127.0.0.1:{lone}")[1][-2500:])
    time.sleep(2)
    f.start([p for p in P if p not in f.procs])
    time.sleep(8)
    late = reply(lone, "GET", key)
    if "SHOW" in os.environ:
        print(tool("events", f"127.0.0.1:{lone}")[1][-3500:])
    end(
        early != "old" and late == "new",
        f"before the intact copies start: {early}; with every node back: {late}; set aside: {len(list(f.root.glob('*/overruled-*')))}",
    )
