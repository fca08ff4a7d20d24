"""SHARDS (5) shards on three racks. Two racks lose power, and every node comes back, one primary on a folder that was copied before the cluster's last restart.
Every shard must serve again. In the control the third rack loses power too."""

import contextlib
import os
import shutil
import subprocess
import time
from pathlib import Path

from kit import CONTROL, QUORATE, Error, ask, cluster, command_of, end, status, until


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


with cluster(shards=int(os.environ.get("SHARDS", 5))) as (root, nodes):
    prepare(nodes)
    try:
        KEYS = [f"k{i}" for i in range(30)]
        stop(nodes, "int")
        for n in nodes:
            shutil.copytree(n["dir"], n["dir"] + "-copy")
        start(nodes)
        assert until(lambda: not problems(9000), 20)
        time.sleep(15)  # The primaries spread over the racks.
        for k in KEYS:
            assert ask(9000, "SET", k, "v") == "OK"
        seats = {s["id"] for s in status(9000)["nodes"] if s["seat"]}
        spared = min(
            ("rack-1", "rack-2", "rack-3"),
            key=lambda r: sum(n["id"] in seats for n in nodes if n["rack"] == r),
        )
        hit = [n for n in nodes if n["rack"] != spared]
        older = next(n for n in hit if n["id"] in seats)
        stop(nodes if CONTROL else hit, "power")
        shutil.rmtree(older["dir"])
        os.rename(older["dir"] + "-copy", older["dir"])
        time.sleep(1)
        start(nodes)
        back = until(lambda: all(reply(9000, "GET", k) == "v" for k in KEYS), 30)
        said = problems(9000)[:1]
        states = [s["state"] for s in status(9000)["shards"]]
        if not back:
            stop([n for n in nodes if n not in hit], "int")
            start(nodes)
            said.append(
                f"after a restart of the survivors: {until(lambda: all(reply(9000, 'GET', k) == 'v' for k in KEYS), 15)}"
            )
        end(back, f"served within 30 s: {back}; shards {states}; {said}")
    finally:
        stop(nodes, "kill")
