"""`quorate user` accepts a change that locks its own caller out of `quorate user`, for good.

The only administrator, `default`, is hardened with `-@dangerous +acl`, which keeps every right that docs/security.md lists for the tool. The control uses `-flushall`.
Right: the change is refused, or the caller can still undo it with the tool.
"""

import os

from kit import CONTROL, cluster, end, start_again, tool

env = {**os.environ, "QUORATE_PASSWORD": "admin-password"}
with cluster(shards=1, env=env) as (root, nodes):
    change = tool(
        "user", "127.0.0.1:9000", "default", "--", "-flushall" if CONTROL else "-@dangerous +acl", env=env
    )
    print("the change:", change)
    tool("down", "--dir", root / "cluster")
    start_again(root, env=env)
    undo = tool("user", "127.0.0.1:9000", "default", "--reset", env=env)
    end(change[0] != 0 or undo[0] == 0, f"undoing it, after a restart of every node: {undo}")
