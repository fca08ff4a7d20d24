"""At `maxclients`, application clients take the 32 connections that are kept for health checks and operators, with a command that they may not even run.

Each logs in as the manual's application user and begins with `CONFIG GET maxmemory-policy`, as job libraries do to warn about eviction. It gets NOPERM,
and a lasting seat. In the control they begin with `GET`.
Right: `/live` and `quorate status` still get in.
"""

import contextlib
import os
import tempfile
import time
import urllib.request
from pathlib import Path

from kit import CONTROL, C, cluster, end, owner, tool

env = {**os.environ, "QUORATE_PASSWORD": "admin-password"}
with tempfile.TemporaryDirectory() as folder:
    Path(folder, "acl").write_text("user trips on >trips-password ~trip:* &trips:* +@all -@dangerous +info\n")
    with cluster(shards=1, env=env, settings=["maxclients=50", f"acl-file={folder}/acl"]) as (root, nodes):
        port, clients = owner(nodes, "trip:1", "admin-password")[0]["port"], []
        for _ in range(100):
            with contextlib.suppress(OSError):
                clients.append(C(port))
                clients[-1].pipeline(
                    [
                        ("AUTH", "trips", "trips-password"),
                        ("GET", "trip:1") if CONTROL else ("CONFIG", "GET", "maxmemory-policy"),
                    ]
                )
        time.sleep(3)
        served = 0
        for c in clients:
            with contextlib.suppress(OSError):
                served += c("SET", "trip:1", "open") == "OK"
        try:
            live = urllib.request.urlopen(f"http://127.0.0.1:{port}/live", timeout=2).status
        except Exception as error:
            live = repr(error)
        code, text = tool("status", f"127.0.0.1:{port}", env=env)
        end(
            live == 200 and code != 1,
            f"{served} application clients are served with maxclients 50; /live: {live}; status: {text.splitlines()[-1]}",
        )
