"""A primary's folder is on ext4 whose disk hangs for 2 s, up to 20 times, while its journal is kept busy and clients write. Its data thread must go on answering PING within 1 s,
and `quorate wait` must return within 40 s of each hang.
The control does not hang the disk. It needs loop devices, mkfs.ext4 and fsfreeze."""

import contextlib
import os
import subprocess
import tempfile
import time

from kit import CONTROL, QUORATE, C, Error, ask, children, end, owner, tool, until

RINGS = tempfile.TemporaryDirectory(dir="/dev/shm")
os.environ["QUORATE_RING_FOLDER"] = RINGS.name


def reply(port, *words):
    """As `ask`, but a failed connection is an error reply too."""
    try:
        return ask(port, *words)
    except OSError as e:
        return Error(f"no reply: {e}")


def background(work, *args):
    import threading

    def quietly():
        with contextlib.suppress(OSError, ValueError):
            work(*args)

    t = threading.Thread(target=quietly, daemon=True)
    t.start()
    return t


def info(c, field):
    return next((line.split(":", 1)[1] for line in c("INFO").split() if line.startswith(field + ":")), None)


def private_mounts():
    """Mounts made from now on end with this script."""
    import ctypes

    assert ctypes.CDLL(None).unshare(0x20000) == 0
    subprocess.run(["mount", "--make-rprivate", "/"], check=True)


def hand_over(nodes, key, heir):
    assert until(lambda: C(heir["port"])("CLUSTER", "FAILOVER") and owner([heir, *nodes], key)[0] is heir, 15)


private_mounts()


def sh(text):
    return subprocess.run(text, shell=True, check=True, capture_output=True)


with tempfile.TemporaryDirectory() as d, contextlib.ExitStack() as mounts, children() as spawn:
    for image, size, at in (
        (f"{d}/outer.img", "400M", f"{d}/outer"),
        (f"{d}/outer/inner.img", "300M", f"{d}/inner"),
    ):
        sh(
            f"truncate -s {size} {image} && mkfs.ext4 -q {image} && mkdir {at} && mount -o loop,commit=1 {image} {at}"
        )
        mounts.callback(subprocess.run, ["umount", "-l", at])
    nodes = [{"port": 9000 + i, "dir": f"{d}/n{i}" if i else f"{d}/inner/n"} for i in range(3)]
    worst = []
    pids = [
        spawn(
            [
                QUORATE,
                "node",
                "--dir",
                n["dir"],
                "--port",
                str(n["port"]),
                "--rack",
                f"r{n['port']}",
                "--host",
                f"h{n['port']}",
            ]
        ).pid
        for n in nodes
    ]
    assert tool("create", *(f"127.0.0.1:{n['port']}" for n in nodes))[0] == 0
    done = False

    def write():
        while not done:
            reply(9000, "SET", "k", "x" * 3000)
            time.sleep(0.002)

    def keep_the_journal_busy():
        while not done:
            with open(f"{d}/inner/other", "wb") as f:
                f.write(b"x" * 5000)
                f.flush()
                os.fsync(f.fileno())

    threads = [background(write), background(write), background(keep_the_journal_busy)]

    def where_it_waits():
        while not done:
            time.sleep(0.2)
            if time.time() - asked > 1:
                stacks.add(
                    " < ".join(
                        line.split()[1].split("+")[0]
                        for line in open(f"/proc/{pids[0]}/stack").readlines()[:9]
                    )
                )

    asked, stacks = time.time() + 999, set()
    background(where_it_waits)
    last_turn_by = time.time() + 200  # Each wait may be long, and the script must end with a verdict.
    for _ in range(20):
        if time.time() > last_turn_by:
            break
        if tool("wait", "127.0.0.1:9000", "--timeout", 40)[0] != 0:
            stacks.add("quorate wait, for 40 s")
            worst.append(40)
            break
        hand_over(nodes, "k", nodes[0])
        time.sleep(1)
        c = C(9000)
        waits = []
        thaw = (
            None
            if CONTROL
            else subprocess.Popen(
                f"fsfreeze -f {d}/outer; sleep 2; fsfreeze -u {d}/outer", shell=True, start_new_session=True
            )
        )
        stop = time.time() + 2
        try:
            while time.time() < stop:
                asked = time.time()
                c("PING")
                waits.append(time.time() - asked)
                asked += 999
                time.sleep(0.01)
        finally:
            if thaw:
                thaw.wait()
        worst.append(round(max(waits), 2))
        if worst[-1] >= 1:
            break
    io = info(c, "multiplexing_api")
    print("the node uses", io)
    done = True
    [t.join() for t in threads]
    end(max(worst) < 1, f"the longest PING in each hang: {worst} s; it waited in {stacks}")
