"""A lone primary is cut off from the other nodes, and an eligible copy takes over. It must send its clients elsewhere. --control: its replicas are in sync when it is cut off."""

import shutil
import socket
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


def ready(port):
    with socket.create_connection(("127.0.0.1", port), 5) as s:
        s.sendall(b"GET /ready HTTP/1.0\r\n\r\n")
        return s.recv(100).split()[1].decode()


P, key = list(range(9000, 9009)), "b"
with Fleet() as f:
    f.create(P)
    time.sleep(2)
    (lone, *eligible), *others = shards().values()
    assert ask(lone, "SET", key, "old") == "OK"
    listener = C(lone)
    listener("SSUBSCRIBE", key)
    f.kill([v[1] for v in others])
    time.sleep(2)  # So that no shard can lend a replica.
    if not CONTROL:
        f.signal(eligible, 19)
        assert until(lambda: "refuses writes" in tool("status", f"127.0.0.1:{lone}")[1], 20)
        time.sleep(2)
    nft(f"""table ip t {{ chain o {{ type filter hook output priority 0; ct state new meta skgid >= 9000 ct mark set 1; }}
        chain c {{ type filter hook input priority 0; th dport {lone + 10000} drop; th sport {lone + 10000} drop; ct mark 1 tcp dport {lone} drop; }}
        chain p {{ type filter hook output priority 1; meta skgid {lone} tcp sport != {lone} drop; }}; }}""")
    time.sleep(1)
    f.signal(eligible, 18)
    taken = until(
        lambda: (
            ask(others[0][0], "CLUSTER", "SLOTS")[0][2][1] != lone
            and reply(others[0][0], "SET", key, "new") == "OK"
        ),
        15,
    )
    time.sleep(15)
    c = C(lone)
    state = c("CLUSTER", "INFO").split()[0]
    got = c("GET", key), c("SET", key, "x")
    named = c("CLUSTER", "SLOTS")[0][2][1]
    try:
        heard = listener.read() if listener.ready(0) else "open and silent"
    except OSError:
        heard = "closed"
    print(f"another copy leads: {taken}; GET and SET at the old primary: {got}; its subscriber: {heard}")
    end(
        ready(lone) != "200" or got[0] == "old",
        f"15 s later: /ready {ready(lone)}, {state}, and CLUSTER SLOTS names {'itself' if named == lone else 'another node'}",
    )
