"""Three shards on nine machines. Two primaries' machines lose power and come back, and the cluster is healthy again. The third shard is untouched. Later every node is
killed with kill -9 (shared memory kept), and one replica of the third shard never returns. The shard must come back, by its rings. The control leaves the earlier reboot out."""

import contextlib
import json
import os
import subprocess
import tempfile
import time
from pathlib import Path

from kit import CONTROL, QUORATE, Error, ask, command_of, end, owner, status, until


def reply(port, *words):
    try:
        return ask(port, *words)
    except OSError as e:
        return Error(f"no reply: {e}")


def running(pid):
    try:
        return (
            open(f"/proc/{pid}/stat").read().rsplit(")", 1)[1].split()[0] != "Z"
            or len(os.listdir(f"/proc/{pid}/task")) > 1
        )
    except OSError:
        return False


def prepare(nodes, binary=QUORATE):
    for n in nodes:
        n["argv"] = command_of(n)
        n["up"] = True
        n["bin"] = binary


def stop(nodes, how):
    """how: kill, power (kill, and its shared memory goes), int, term, reboot (int, and its shared memory goes)."""
    live = [n for n in nodes if n["up"]]
    for s in {"kill": [19, 9], "power": [19, 9], "int": [2], "reboot": [2], "term": [15]}[how]:
        for n in live:
            with contextlib.suppress(ProcessLookupError):
                os.kill(n["pid"], s)
    assert until(lambda: not any(running(n["pid"]) for n in live), 40), "did not stop"
    for n in live:
        n["up"] = False
        if "p" in n:
            n.pop("p").wait()
    for ring in Path("/dev/shm").glob("quorate-ring-*") if how in ("power", "reboot") else ():
        with contextlib.suppress(FileNotFoundError):
            if ring.open("rb").read(4096).split(b"\0")[0].decode() in [n["dir"] for n in nodes]:
                ring.unlink()


def start(nodes, **how):
    for n in nodes:
        if n["up"]:
            continue
        log = open(n["dir"] + ".log", "a")
        n["p"] = subprocess.Popen([n["bin"], *n["argv"][1:]], stdout=log, stderr=log, **how)
        n["pid"] = n["p"].pid
        n["up"] = True


def problems(port):
    return [p["text"] for p in status(port)["problems"]]


with tempfile.TemporaryDirectory() as root:
    subprocess.run(
        [QUORATE, "up", "--racks", "9", "--port", "9000", "--dir", f"{root}/c", "--detach"],
        check=True,
        stdout=subprocess.DEVNULL,
    )
    nodes = json.load(open(f"{root}/c/nodes.json"))
    prepare(nodes)
    try:
        p, (x, y) = owner(nodes, "k")
        ask(p["port"], "SET", "k", "old")
        if not CONTROL:
            hit = [q for k in "abc" if (q := owner(nodes, k)[0]) is not p]
            stop(hit, "power")
            time.sleep(2)
            start(hit)
            assert until(lambda: not problems(p["port"]), 30)
        time.sleep(15)
        print(ask(p["port"], "FENCE", "k"), problems(p["port"]))
        assert ask(p["port"], "SET", "k", "v") == "OK"
        p, (x, y) = owner(nodes, "k")
        stop(nodes, "kill")
        start([n for n in nodes if n is not x])
        back = until(lambda: reply(p["port"], "GET", "k") == "v", 20)
        end(back, f"served within 20 s: {back}; GET gives {reply(p['port'], 'GET', 'k')!r}")
    finally:
        stop(nodes, "kill")
