"""A replica cannot save `shared.*`, though its log is fine. A user is changed, the replica stalls for 3 s, and then the shard's other replica dies.
The shard has two whole copies, and must take writes. The control lets it save."""

import contextlib
import os
import signal
import tempfile
import time
from pathlib import Path

from kit import CONTROL, Error, ask, children, cluster, end, owner, signal_all, status, tool, until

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


def secret(root, word):
    """A file that holds this word."""
    Path(root, word).write_text(word + "\n")
    return str(Path(root, word))


def thin_out(nodes, shard):
    """Kills one replica of every other shard, so that none has a copy to lend."""
    st = status(shard[0]["port"])
    by = {n["id"]: n for n in nodes}
    crash([by[s["in_sync"][-1]] for s in st["shards"] if by[s["primary"]] not in shard])
    time.sleep(3)


with cluster(shards=5) as (root, nodes), children() as spawn:
    p, (x, y) = owner(nodes, "k")
    seed = f"127.0.0.1:{p['port']}"
    ask(p["port"], "SET", "k", 1)
    thin_out(nodes, [p, x, y])
    p, (x, y) = owner([p, *nodes], "k")
    for name in () if CONTROL else ("shared.0", "shared.1"):
        Path(x["dir"], name).symlink_to("/dev/full")
    print(
        tool("user", seed, "app", "on ~* +@all", "--add-password-file", secret(root, "pw"))[0],
        "is the exit of quorate user",
    )
    signal_all([x], signal.SIGSTOP)
    time.sleep(3)
    signal_all([x], signal.SIGCONT)
    time.sleep(4)
    crash([y])
    time.sleep(1)
    seen = set()
    back = until(lambda: (r := reply(p["port"], "SET", "k", "v")) == "OK" or seen.add(r[:40]), 20)
    print([entry for entry in tool("status", seed)[1].split("\n") if "save" in entry])
    end(back, f"writes after the other replica's death: {back} {seen}")
