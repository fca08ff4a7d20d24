"""One shard and a spare. The primary's folder is copied. A replica's machine fails, and the spare takes its place. Later all lose power. The primary starts on its older folder,
the other replica on an empty one, and the failed machine is back too. The spare, which is in sync and intact, starts 10 s later. No old value may be served. The control leaves the primary's folder as it is."""

import contextlib
import json
import os
import shutil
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
        [QUORATE, "up", "--shards", "1", "--spares", "1", "--port", "9000", "--dir", f"{root}/c", "--detach"],
        check=True,
        stdout=subprocess.DEVNULL,
    )
    nodes = json.load(open(f"{root}/c/nodes.json"))
    prepare(nodes)
    try:
        p, (x, y) = owner(nodes, "k")
        (spare,) = (n for n in nodes if n not in (p, x, y))
        assert ask(9000, "SET", "k", "old") == "OK"
        time.sleep(2)
        shutil.copytree(p["dir"], p["dir"] + "-copy")
        stop([y], "power")
        assert until(lambda: spare["id"] in status(p["port"])["shards"][0]["in_sync"], 30)
        assert ask(p["port"], "SET", "k", "new") == "OK"
        time.sleep(2)
        stop(nodes, "power")
        shutil.rmtree(x["dir"])
        if not CONTROL:
            shutil.rmtree(p["dir"])
            os.rename(p["dir"] + "-copy", p["dir"])
        start([p, x, y])
        until(lambda: reply(p["port"], "GET", "k") == "old", 10)
        early = reply(p["port"], "GET", "k")[:60]
        start(nodes)
        time.sleep(8)
        late = reply(p["port"], "GET", "k")[:90]
        end(
            "old" not in (early, late),
            f"before the intact copy starts: {early!r}; with every node back: {late!r}; set aside: {len(list(Path(root).glob('c/*/overruled-*')))}",
        )
    finally:
        stop(nodes, "kill")
