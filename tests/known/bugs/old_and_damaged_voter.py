"""Three nodes, all voters. The primary dies, the other two fail over, and take 400 MB of writes. Those two then crash. One's folder is put back from before the
failover. The other's two map files are damaged, while its log stays whole. Then all start together. The shard must give the new value, or refuse.
DAMAGE names the files to damage. The control damages none."""

import contextlib
import os
import shutil
import signal
import tempfile
import time
from pathlib import Path

from kit import CONTROL, C, Error, ask, children, cluster, command_of, end, owner, tool, until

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


with cluster(shards=1) as (root, nodes), children() as spawn:
    argv = {n["port"]: command_of(n) for n in nodes}
    p, replicas = owner(nodes, "k")
    ask(p["port"], "SET", "k", "old")
    time.sleep(0.5)
    for n in replicas:
        shutil.copytree(n["dir"], n["dir"] + ".old")
    crash([p])
    assert until(lambda: reply(replicas[0]["port"], "SET", "k", "new") == "OK", 10)
    x, (y,) = owner(replicas + [p], "k")
    c = C(x["port"])
    value = os.urandom(2000)
    for at in range(200):
        assert set(c.pipeline([["SET", f"k{at}-{i}", value] for i in range(1000)])) == {"OK"}
    crash([x, y])
    shutil.rmtree(x["dir"])
    os.rename(x["dir"] + ".old", x["dir"])
    for pattern in () if CONTROL else os.environ.get("DAMAGE", "map.*").split():
        for f in Path(y["dir"]).glob(pattern):
            b = bytearray(f.read_bytes())
            b[20:24] = b"\xff\0\xff\0"
            f.write_bytes(b)
    for n in nodes:
        spawn(argv[n["port"]])
    seen = set()
    until(
        lambda: seen.update(str(reply(n["port"], "GET", "k"))[:60] for n in nodes) or seen & {"old", "new"},
        15,
    )
    time.sleep(6)
    last = reply(9000, "GET", "k")
    print(
        tool("status", "127.0.0.1:9000")[1].split("\n")[-1],
        "Set aside:",
        [f.name for n in nodes for f in Path(n["dir"]).glob("overruled*")],
    )
    if os.environ.get("EVENTS"):
        print(tool("events", "127.0.0.1:9000")[1])
    end(
        "old" not in seen and last != "old",
        f"`new` was acknowledged; GET gives {last!r}, and gave `old`: {'old' in seen}",
    )
