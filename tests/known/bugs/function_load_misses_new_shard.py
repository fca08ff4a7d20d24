"""No fault. FUNCTION LOAD REPLACE through a gateway while the cluster grows. After its OK, no slot may run the version before."""

import json
import tempfile
import time

from kit import CONTROL, QUORATE, C, children, end, gw, tool

KEYS = [f"k{i}" for i in range(64)]


def library(name, n):
    return [
        "FUNCTION",
        "LOAD",
        "REPLACE",
        f"#!lua name={name}\nredis.register_function('{name}', function() return {n} end)",
    ]


with tempfile.TemporaryDirectory() as d:
    try:
        tool("up", "--shards", 1, "--spares", 9, "--port", 9000, "--dir", f"{d}/c", "--detach")
        with gw(json.load(open(f"{d}/c/nodes.json"))) as g, children() as spawn:
            c, names, replaced, errors = C(g.port, 40), [f"fare{i}" for i in range(3000)], [], []
            assert c.pipeline([library(n, 1) for n in names]) == names

            def grow():
                return spawn([QUORATE, "reshard", "127.0.0.1:9000", "--shards", "4", "--yes"])

            growing = grow()
            if CONTROL:
                growing.wait(60)
            for name in names:  # Each library is replaced once, and never touched again.
                reply = c(*library(name, 2))
                (replaced if reply == name else errors).append(reply)
                if growing.poll() is not None and len(replaced) > 200:
                    break
            assert growing.wait(60) == 0
            time.sleep(3)
            old = {
                n: old for n in replaced if (old := c.pipeline([["FCALL", n, 1, k] for k in KEYS]).count(1))
            }
            end(
                not old,
                f"{len(replaced)} replacements were acknowledged and {len(errors)} failed; 3 s after the resharding {len(old)} still run version 1, for up to {max(old.values(), default=0)} keys of {len(KEYS)}",
            )
    finally:
        tool("down", "--dir", f"{d}/c")
