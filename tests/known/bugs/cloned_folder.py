"""The primary's folder is copied, and a second node starts from the copy on another port while the first runs on. A client at each of the four ports
increments one counter for 15 s. No value may be given twice or be lost, and the cluster must settle, with one of the two kept out. CLONE=replica copies a replica.
The control starts the second node with an empty folder."""

import contextlib
import os
import shutil
import tempfile
import time

from kit import CONTROL, Error, ask, children, cluster, command_of, end, owner, status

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


with cluster(shards=1) as (root, nodes), children() as spawn:
    p, replicas = owner(nodes, "k")
    x = replicas[0] if os.environ.get("CLONE") == "replica" else p
    ask(9000, "SET", "k", 0)
    a = command_of(x)
    a[a.index("--port") + 1] = "9003"
    a[a.index("--dir") + 1] = twin = x["dir"] + ".twin"
    if not CONTROL:
        shutil.copytree(x["dir"], twin)
    acked, errors, stop = [], [], time.time() + 15

    def work(port):
        while time.time() < stop:
            r = reply(port, "INCR", "k")
            time.sleep(0.005)
            acked.append(r) if isinstance(r, int) else errors.append(r.split()[0])

    spawn(a + ["--ring-folder", tempfile.mkdtemp(dir=RINGS.name)])
    for w in [background(work, port) for port in range(9000, 9004)]:
        w.join()
    last = reply(replicas[1]["port"], "GET", "k")
    st = status(replicas[1]["port"])
    print([q["text"] for q in st["problems"]])
    safe = len(set(acked)) == len(acked) and str(last).isdigit() and int(last) >= max(acked)
    end(
        safe and st["roll"]["number"] < 20,
        f"{len(acked)} acknowledged, none lost or repeated: {safe}; the roll was renewed {st['roll']['number'] - 1} times; {errors.count('INDOUBT')} INDOUBT",
    )
