"""One replica's disk hangs while three clients run a slow read with no pause. The replica must be dropped within seconds."""

import contextlib
import os
import subprocess
import tempfile
import threading
import time

from kit import CONTROL, C, Error, ask, children, end, owner, tool, until

BUSY, WATCH = int(os.environ.get("BUSY", 3)), 30


def sh(c):
    return subprocess.run(c, shell=True, check=True, capture_output=True)


PORTS = [9000, 9001, 9002]
with tempfile.TemporaryDirectory() as root, contextlib.ExitStack() as undo:
    for p in PORTS:
        sh(f"cd {root}; mkdir {p}; truncate -s 300M {p}.img; mkfs.ext4 -q {p}.img; mount -o loop {p}.img {p}")
        undo.callback(sh, f"umount -l {root}/{p}")
    spawn = undo.enter_context(children())
    for p in PORTS:
        spawn(
            [
                "quorate",
                "node",
                "--dir",
                f"{root}/{p}/n",
                "--port",
                str(p),
                "--rack",
                f"r{p}",
                "--host",
                f"h{p}",
            ]
        )
    code, text = tool("create", "--replicas", 2, "--shards", 1, *(f"127.0.0.1:{p}" for p in PORTS))
    assert code == 0, text
    primary, replicas = owner([{"port": p} for p in PORTS], "k")
    primary, victim = primary["port"], replicas[0]["port"]
    c = C(primary)
    for i in range(0, int(os.environ.get("MEMBERS", 2_500_000)), 5000):
        c("SADD", "{s}a", *(f"m{j}" for j in range(i, i + 5000)))
    c("COPY", "{s}a", "{s}b")
    time.sleep(2)
    READ = ["SINTERCARD", 2, "{s}a", "{s}b"]
    t = time.time()
    assert not isinstance(c(*READ), Error)
    took = time.time() - t
    stop, wrote, errors = threading.Event(), [time.time()], set()

    def loop(words, pause, done):
        while not stop.wait(pause):
            try:
                r = ask(primary, *words)
            except OSError as e:
                r = Error(e)
            errors.add(r[:70]) if isinstance(r, Error) else done.append(time.time())

    def cache_users():  # Five a second, each of which gives up after a second.
        for i in range(200):
            if stop.wait(max(0, born + 3.05 + 0.2 * i - time.time())):
                return
            with contextlib.suppress(OSError):
                user = C(primary)
                user.send(["GET", f"t{i}"])
                threading.Timer(1, user.close).start()

    c.pipeline([["SET", f"t{i}", 1, "PX", 10**7 if CONTROL or BUSY else 3000 + 200 * i] for i in range(200)])
    born = time.time()
    threading.Thread(target=cache_users, daemon=True).start()
    for a in [(READ, 0 if BUSY else 0.25, [])] * (BUSY or 1) + [(["INCR", "n"], 0.02, wrote)]:
        threading.Thread(target=loop, args=a, daemon=True).start()
    time.sleep(4)
    sh(f"fsfreeze -f {root}/{victim}")
    undo.callback(sh, f"fsfreeze -u {root}/{victim}")
    t = time.time()
    until(lambda: wrote[-1] > t + 3, WATCH)
    stop.set()
    gap = max(b - a for a, b in zip(wrote, wrote[1:] + [time.time()]))
    code, text = tool("status", f"127.0.0.1:{primary}")
    end(
        gap < 10,
        f"a replica's disk hung beside a read of {took:.2f} s: no write for {gap:.1f} s; errors {sorted(errors)}; status exits {code}",
    )
