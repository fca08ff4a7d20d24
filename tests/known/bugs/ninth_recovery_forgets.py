"""A shard of one copy has been recovered once before. It is then recovered as empty while its node is away with 100 acknowledged writes. Eight power cuts follow,
each with the `recover` that a lone copy needs. When the node returns, it must set its data aside as `overruled-...`. The control has two power cuts."""

import contextlib
import json
import os
import signal
import tempfile
import time
from pathlib import Path

from kit import CONTROL, Error, ask, children, command_of, end, owner, status, tool, until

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


@contextlib.contextmanager
def with_spares(shards, spares, *flags):
    """As `cluster`, with spare nodes."""
    with tempfile.TemporaryDirectory() as d:
        try:
            code, said = tool(
                "up",
                "--shards",
                shards,
                "--spares",
                spares,
                "--port",
                9000,
                "--dir",
                f"{d}/cluster",
                "--detach",
                *flags,
            )
            assert code == 0, said
            yield Path(d), json.load(open(f"{d}/cluster/nodes.json"))
        finally:
            tool("down", "--dir", f"{d}/cluster")


with with_spares(5, 1, "--replicas", 0) as (root, nodes), children() as spawn:
    argv = {n["port"]: command_of(n) for n in nodes}
    x = owner(nodes, "k")[0]
    st = status(9000)
    number = next(s["shard"] for s in st["shards"] if s["primary"] == x["id"])
    seed = next(n for n in nodes if n is not x and n["id"] in [s["primary"] for s in st["shards"]])
    at = f"127.0.0.1:{seed['port']}"

    def recover():
        assert until(
            lambda: (
                tool("recover", at, "--shard", number, "--yes", "--timeout", 10)
                and reply(seed["port"], "SET", "k", 1) == "OK"
            ),
            30,
        )

    def power_cut():
        p = owner([seed, *nodes], "k")[0]
        crash([p], power=True)
        p["pid"] = spawn(argv[p["port"]]).pid
        time.sleep(1.5)
        recover()

    ask(9000, "SET", "k", 1)
    power_cut()
    assert owner(nodes, "k")[0] is x
    for i in range(100):
        assert ask(x["port"], "SET", f"{{k}}hold{i}", "first") == "OK"
    crash([x])
    time.sleep(2)
    recover()
    for _turn in range(2 if CONTROL else 8):
        power_cut()
    spawn(argv[x["port"]])
    saved = until(lambda: list(Path(x["dir"]).glob("overruled*")), 10)
    kept = any(b"hold99" in f.read_bytes() for f in Path(x["dir"]).rglob("*") if f.is_file())
    print(tool("status", at)[1].split("\n")[-1][:200])
    end(saved, f"set aside: {saved}; its writes are still somewhere in its folder: {kept}")
