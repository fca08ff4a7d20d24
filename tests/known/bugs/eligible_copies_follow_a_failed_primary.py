"""A lone primary loses its datagrams but not TCP, and its dropped replicas come back. One of them must take over. --control: TCP to it is blocked too."""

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
    time.sleep(3)
    tcp = f"meta skgid >= 9000 tcp dport {{ {lone}, {lone + 10000} }} drop;" * CONTROL
    nft(
        f"table ip t {{ chain o {{ type filter hook input priority 0; udp sport {lone + 10000} drop; udp dport {lone + 10000} drop; }}; chain p {{ type filter hook output priority 0; {tcp} }}; }}"
    )
    f.signal(eligible, 18)
    began = time.time()
    up = until(lambda: C(shards(others[0][0])[0, 5460][0], 2)("SET", key, "new") == "OK", 25)
    print("GET at the old primary:", C(lone)("GET", key), "| elsewhere:", reply(others[0][0], "GET", key))
    end(up, f"{'a write was taken after' if up else 'no write in'} {time.time() - began:.1f} s")
