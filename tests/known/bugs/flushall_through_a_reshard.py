"""No fault. While `quorate reshard` moves slots, a gateway's client writes 300 keys, counts them with DBSIZE and KEYS, sends FLUSHALL, and looks
for survivors. Each answer must be whole, or an error. The control moves no slots."""

import contextlib
import json
import tempfile
import time
from pathlib import Path

from kit import CONTROL, C, end, gw, tool


def background(work, *args):
    import threading

    def quietly():
        with contextlib.suppress(OSError, ValueError):
            work(*args)

    t = threading.Thread(target=quietly, daemon=True)
    t.start()
    return t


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


with with_spares(2, 9) as (root, nodes), gw(nodes) as g:
    c = C(g.port, 40)
    keys = [f"k{i}" for i in range(300)]
    wrong = {"DBSIZE": [], "KEYS": [], "FLUSHALL": []}
    rounds = 0
    stop = time.time() + 25

    def move():
        for shards in [5, 2] * 50:
            if time.time() < stop:
                time.sleep(0.5) if CONTROL else tool(
                    "reshard", "127.0.0.1:9000", "--shards", shards, "--yes", timeout=60
                )

    mover = background(move)
    while time.time() < stop:
        if set(c.pipeline([["SET", k, 1] for k in keys])) != {"OK"}:
            continue
        rounds += 1
        if isinstance(n := c("DBSIZE"), int) and n != 300:
            wrong["DBSIZE"].append(n)
        if isinstance(n := c("KEYS", "*"), list) and len(n) != 300:
            wrong["KEYS"].append(len(n))
        if c("FLUSHALL") == "OK" and isinstance(n := c("EXISTS", *keys), int) and n:
            wrong["FLUSHALL"].append(n)
    mover.join()
    end(
        not any(wrong.values()),
        f"{rounds} rounds of 300 keys; wrong counts, and survivors of FLUSHALL: { {k: (len(v), v[:6]) for k, v in wrong.items()} }",
    )
