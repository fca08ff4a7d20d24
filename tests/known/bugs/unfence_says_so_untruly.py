"""The nodes have `read-only yes` in their own settings. A write's error says "see quorate unfence", so the operator runs that. The control set it with `quorate set`."""

import os

from kit import CONTROL, ask, cluster, end, tool, until

with cluster(shards=1) as (root, nodes):
    if CONTROL:
        assert tool("set", "127.0.0.1:9000", "read-only", "yes")[0] == 0
    else:
        tool("down", "--dir", root / "cluster")
        tool(
            "up",
            "--dir",
            root / "cluster",
            "--detach",
            "--timeout",
            3,
            env={**os.environ, "QUORATE_READ_ONLY": "yes"},
        )
    assert until(lambda: "read-only" in ask(9000, "SET", "k", 1), 10)
    code, said = tool("unfence", "127.0.0.1:9000")
    reply = ask(9000, "SET", "k", 1)
    end(
        code != 0 or reply == "OK",
        f"unfence exits with {code}: {said.splitlines()[-1]!r}. A write gets {reply!r}",
    )
