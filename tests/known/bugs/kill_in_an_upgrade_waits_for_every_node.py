"""A cluster of the last release is being upgraded: rack 1 is done. Every node is killed with kill -9 (shared memory kept), and all but one replica start again, on the
installed, new release. The shard must come back by its rings. The control finishes the upgrade first. With ALL_OLD=1 nothing is upgraded."""

import contextlib
import os
import subprocess
import time
from pathlib import Path

from kit import CONTROL, QUORATE, Error, ask, cluster, command_of, end, owner, status, tool, until

OLD = Path(os.environ.get("QUORATE_EARLIER", "build-release/quorate")).resolve()  # scripts/build-release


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


with cluster(binary=OLD) as (root, nodes):
    prepare(nodes, OLD)
    try:
        for n in (
            []
            if "ALL_OLD" in os.environ
            else nodes
            if CONTROL
            else [n for n in nodes if n["rack"] == "rack-1"]
        ):
            stop([n], "term")
            n["bin"] = QUORATE
            start([n])
            code, text = tool("wait", f"127.0.0.1:{n['port']}")
            assert code == 0, text
        time.sleep(15)
        assert ask(9000, "SET", "k", "v") == "OK"
        seats = {s["id"] for s in status(9000)["nodes"] if s["seat"]}
        p, replicas = owner(nodes, "k")
        x = next(n for n in replicas if n["id"] not in seats)
        stop(nodes, "kill")
        for n in [] if "ALL_OLD" in os.environ else nodes:
            n["bin"] = QUORATE
        start([n for n in nodes if n is not x])
        back = until(lambda: reply(p["port"], "GET", "k") == "v", 15)
        end(back, f"served within 15 s: {back}; GET gives {reply(p['port'], 'GET', 'k')!r}")
    finally:
        stop(nodes, "kill")
