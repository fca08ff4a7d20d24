"""A replica stalls, and its primary's request to drop it reaches the voters, whose answers are lost. Every node's status still shows three copies
in sync. The shard's power fails, the other two copies get older folders, and all three start. The stalled replica's folder is intact and has every
acknowledged write, so the shard must give the new value, or refuse. The control leaves the stall out. It needs nft."""

import contextlib
import os
import shutil
import signal
import subprocess
import tempfile
import time
from pathlib import Path

from kit import (
    CONTROL,
    C,
    Error,
    ask,
    children,
    cluster,
    command_of,
    end,
    owner,
    signal_all,
    status,
    tool,
    until,
)

RINGS = tempfile.TemporaryDirectory(dir="/dev/shm")
os.environ["QUORATE_RING_FOLDER"] = RINGS.name


def crash(nodes, power=False):
    """Kills these nodes at one moment. With `power`, their rings go too."""
    for number in signal.SIGSTOP, signal.SIGKILL:
        for n in nodes:
            with contextlib.suppress(ProcessLookupError):
                os.kill(n["pid"], number)
    time.sleep(0.2)
    for ring in Path(RINGS.name).glob("quorate-ring-*") if power else ():
        with contextlib.suppress(FileNotFoundError):
            if ring.open("rb").read(4096).split(b"\0")[0].decode() in [n["dir"] for n in nodes]:
                ring.unlink()


def reply(port, *words):
    """As `ask`, but a failed connection is an error reply too."""
    try:
        return ask(port, *words)
    except OSError as e:
        return Error(f"no reply: {e}")


def firewall(*rules):
    """Replaces the rules of this script's own network."""
    text = (
        "flush ruleset\ntable inet t {\nchain o {\ntype filter hook output priority 0;\n"
        + "\n".join(rules)
        + "\n}\n}\n"
    )
    subprocess.run(["nft", "-f", "-"], input=text, text=True, check=True)


with cluster(shards=7) as (root, nodes), children() as spawn:
    p, (r, q) = owner(nodes, "k")
    shard = [p, r, q]
    argv = [command_of(n) for n in shard]
    others = [n for n in nodes if n not in shard]
    c = C(p["port"])
    c("SET", "k", "old")
    time.sleep(0.5)
    for n in p, q:
        shutil.copytree(n["dir"], n["dir"] + ".old")
    for _i in range(600):
        assert c("SET", "k", "new") == "OK"
        time.sleep(0.003)

    def in_sync(n):
        return len(next(s for s in status(n["port"])["shards"] if s["primary"] == p["id"])["in_sync"])

    if not CONTROL:
        firewall(f"udp dport {p['port'] + 10000} udp sport != {q['port'] + 10000} drop")
        signal_all([r], signal.SIGSTOP)
        c.send(["SET", "{k}other", "1"])
        time.sleep(float(os.environ.get("STALL", 0.25)))
    signal_all([p, q], signal.SIGSTOP)
    shown = {in_sync(n) for n in others}
    crash(shard, power=True)
    firewall()
    for n in p, q:
        shutil.rmtree(n["dir"])
        os.rename(n["dir"] + ".old", n["dir"])
    for a in argv:
        spawn(a)
    until(lambda: reply(others[0]["port"], "GET", "k") in ("old", "new"), 15)
    time.sleep(2)
    last = reply(others[0]["port"], "GET", "k")
    print(
        tool("status", f"127.0.0.1:{others[0]['port']}")[1].split("\n")[-1],
        [f.name for f in Path(r["dir"]).glob("overruled*")],
    )
    end(
        last != "old" or shown != {3},
        f"status showed {shown} copies in sync; `new` was acknowledged; GET gives {last!r}",
    )
