"""Nodes that are run as an orchestrator runs pods: each has a name, an address that changes, and a /dev/shm that goes with it."""

import contextlib
import ctypes
import os
import shutil
import signal
import socket
import struct
import subprocess
import tempfile
import threading
import time
from pathlib import Path

from kit import QUORATE, C, Error, tool, until

RINGS = os.environ.get("QUORATE_RING_FOLDER", "/dev/shm")
assert ctypes.CDLL(None).unshare(0x20000) == 0  # Mounts of this script's own.
subprocess.run(["mount", "--make-rprivate", "/"], check=True)


def background(work, *args):
    thread = threading.Thread(target=work, args=args, daemon=True)
    thread.start()
    return thread


class Names:
    """A name server on this script's loopback. `table` maps a name to its addresses."""

    def __init__(self, root):
        self.table, self.delay, self.asked = {}, 0, 0
        self.s = socket.socket(type=socket.SOCK_DGRAM)
        self.s.bind(("127.0.0.53", 53))
        (root / "resolv.conf").write_text("nameserver 127.0.0.53\n")
        subprocess.run(["mount", "--bind", root / "resolv.conf", "/etc/resolv.conf"], check=True)
        background(self.serve)

    def serve(self):
        while True:
            query = self.s.recvfrom(512)
            self.asked += 1
            background(self.answer, *query) if self.delay else self.answer(*query)

    def answer(self, query, asker):
        time.sleep(self.delay)
        at, labels = 12, []
        while query[at]:
            labels.append(query[at + 1 : at + 1 + query[at]].decode())
            at += 1 + query[at]
        known = self.table.get(".".join(labels))
        found = known if known and query[at + 2] == 1 else []
        self.s.sendto(
            query[:2]
            + struct.pack(">5H", 0x8580 if known else 0x8583, 1, len(found), 0, 0)
            + query[12 : at + 5]
            + b"".join(struct.pack(">3HIH", 0xC00C, 1, 1, 30, 4) + socket.inet_aton(a) for a in found),
            asker,
        )


class Pod:
    def __init__(self, group, number):
        self.group, self.number, self.life, self.process = group, number, 0, None
        self.name, self.dir, self.log = (
            f"q{number}.pods.test",
            group.root / f"q{number}",
            group.root / f"q{number}.log",
        )

    def start(self, new_address=True, name_lag=0, wrapper=(), **how):
        self.life += 1
        if new_address:
            self.ip = f"127.{self.life}.1.{self.number + 1}"

        def publish(ip=self.ip):
            return (time.sleep(name_lag), self.group.names.table.update({self.name: [ip]}))

        background(publish) if name_lag else publish()
        rings = self.group.rings / f"{self.number}-{self.life}"
        rings.mkdir()
        self.process = subprocess.Popen(
            [
                *wrapper,
                QUORATE,
                "node",
                "--dir",
                self.dir,
                "--bind",
                self.ip,
                "--port",
                "7000",
                "--announce",
                self.name,
                "--host",
                f"m{self.number}",
                "--rack",
                f"zone{self.number % 3}",
                "--ring-folder",
                rings,
                "--join",
                ",".join(f"q{i}.pods.test:7000" for i in range(3)),
                *self.group.flags,
            ],
            **{"stderr": open(self.log, "a"), **how},
        )

    def stop(self, number=signal.SIGTERM, grace=30):
        self.process.send_signal(number)
        try:
            self.process.wait(grace)
        except subprocess.TimeoutExpired:
            self.process.kill()
            self.process.wait()

    def probe(self, path="/ready", timeout=1):
        try:
            with socket.create_connection((self.ip, 7000), timeout) as s:
                s.sendall(f"GET {path} HTTP/1.0\r\n\r\n".encode())
                return b" 200 " in s.recv(20)
        except OSError:
            return False

    def client(self, timeout=15):
        return C(7000, timeout, self.ip)

    def __call__(self, *words):
        with contextlib.closing(self.client()) as c:
            return c(*words)

    def info(self):
        return dict(line.split(":", 1) for line in self("INFO").split("\r\n") if ":" in line)

    def megabytes(self, field="VmHWM"):
        return (
            next(
                int(line.split()[1])
                for line in open(f"/proc/{self.process.pid}/status")
                if line.startswith(field)
            )
            >> 10
        )


class Pods(list):
    """`with Pods(9) as pods` makes a cluster with two replicas a shard. `how(pod)` gives further arguments of start()."""

    def __init__(self, count, flags=(), how=lambda pod: {}, replicas=2):
        self.count, self.flags, self.how, self.replicas, self.others = count, list(flags), how, replicas, []

    def __enter__(self):
        self.root, self.rings = Path(tempfile.mkdtemp()), Path(tempfile.mkdtemp(dir=RINGS))
        try:
            self.names = Names(self.root)
            self.extend(Pod(self, i) for i in range(self.count))
            for pod in self:
                pod.start(**self.how(pod))
            assert until(lambda: all(p.probe("/live") for p in self), 30), [
                (p.process.poll(), p.log.read_text()) for p in self if not p.probe("/live")
            ]
            done = tool("create", "--replicas", self.replicas, *(f"{p.name}:7000" for p in self))
            assert done[0] == 0, done
            assert until(lambda: all(p.probe() for p in self), 30)
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *error):
        for process in [p.process for p in self if p.process] + self.others:
            process.kill()
            process.wait()
        shutil.rmtree(self.root, ignore_errors=True)
        shutil.rmtree(self.rings, ignore_errors=True)

    def gateway(self, *flags, port=6379, **how):
        self.others.append(
            subprocess.Popen(
                [
                    QUORATE,
                    "gateway",
                    "--port",
                    str(port),
                    "--join",
                    ",".join(f"{p.name}:7000" for p in self[:3]),
                    *flags,
                ],
                **{"stderr": open(self.root / "gateway.log", "a"), **how},
            )
        )
        assert until(lambda: C(port)("SET", "first", 1) == "OK", 20)
        return self.others[-1]

    def primaries(self):
        return [p for p in self if p.process.poll() is None and p("ROLE")[0] == "master"]

    def status(self):
        return tool("status", next(f"{p.ip}:7000" for p in self if p.process.poll() is None))[1]


def vanish(ip):
    """Packets for that address get no answer from now on."""
    subprocess.run(
        ["nft", "-f", "-"],
        text=True,
        check=True,
        input=f"add table ip gone\nadd chain ip gone in {{ type filter hook input priority 0; }}\nadd rule ip gone in ip daddr {ip} drop\n",
    )


def fill(client, count, size, prefix="k", *options):
    value = os.urandom(size)
    step = max(1, min(2000, (4 << 20) // size))
    for first in range(0, count, step):
        replies = client.pipeline(
            [("SET", f"{prefix}{i}", value, *options) for i in range(first, min(count, first + step))]
        )
        assert set(replies) == {"OK"}, set(replies)


class Writers:
    """Each key gets an INCR through the gateway every 20 ms. It keeps the errors, and the longest time with no acknowledgement."""

    def __init__(self, keys="abc", port=6379):
        self.errors, self.longest, self.on = [], 0, True
        self.threads = [background(self.run, key, C(port, 45)) for key in keys]

    def run(self, key, client):
        last = time.time()
        while self.on:
            try:
                reply = client("INCR", key)
            except OSError as error:
                self.longest = max(self.longest, time.time() - last)
                return self.errors.append(repr(error))
            self.longest = max(self.longest, time.time() - last)
            if isinstance(reply, Error):
                self.errors.append(reply)
            else:
                last = time.time()
            time.sleep(0.02)

    def stop(self):
        self.on = False
        for thread in self.threads:
            thread.join()
        return f"{len(self.errors)} errors, and the longest time with no write was {self.longest:.1f} s"


def roll(pods, replace, period=1, limit=60):
    """A rolling update, last pod first. It goes on only while all pods are ready: one good probe makes a pod so, and three bad ones in a row end that."""
    misses = {pod: 0 for pod in pods}
    for pod in reversed(pods):
        replace(pod)
        misses[pod], started = 3, time.time()
        while max(misses.values()) >= 3:
            if time.time() > started + limit:
                return print(f"the update is stuck at {pod.name}")
            time.sleep(period)
            for each in pods:
                misses[each] = 0 if each.probe() else misses[each] + 1
        yield pod, time.time() - started


def memory_limit(megabytes):
    """Shows this script's processes a container's memory limit. Nothing enforces it, so compare it with their peak."""
    subprocess.run(["mount", "-t", "tmpfs", "limits", "/sys/fs/cgroup"], check=True)
    os.mkdir("/sys/fs/cgroup/memory")
    for name in "memory.max", "memory/memory.limit_in_bytes":
        Path("/sys/fs/cgroup", name).write_text(f"{megabytes << 20}\n")
