"""A gateway that listens beyond loopback lets in clients that give no password at all.

The cluster is on loopback and has no password, as after `quorate up`. The gateway refuses `--bind 0.0.0.0` and says "give --password-file".
The operator does so. In the control the nodes have that password too.
Right: the gateway does not start, or a client from another address that has not logged in reads and writes nothing.
"""

import os
import subprocess
import tempfile
import time
from pathlib import Path

from kit import CONTROL, C, Error, cluster, end, gw, tool

OUTSIDE = "10.77.0.1"  # An address of this script's own network.
subprocess.run(["ip", "address", "add", f"{OUTSIDE}/32", "dev", "lo"], check=True)
with tempfile.TemporaryDirectory() as folder:
    Path(folder, "password").write_text("a-long-random-password\n")
    env = {**os.environ, "QUORATE_PASSWORD": "a-long-random-password"} if CONTROL else os.environ
    with cluster(shards=1, env=env) as (root, nodes):
        print(
            "with no password:",
            tool("gateway", "--join", "127.0.0.1:9000", "--port", 8990, "--bind", "0.0.0.0", timeout=5),
        )
        with gw(nodes, 8990, "--bind", "0.0.0.0", "--password-file", f"{folder}/password") as g:
            time.sleep(2)
            try:
                c = C(g.port, host=OUTSIDE)
                replies = [
                    c("SET", "fare:1", "0"),
                    c("GET", "fare:1"),
                    c("FLUSHALL"),
                    C(g.port, host=OUTSIDE)("AUTH", "a-wrong-password"),
                ]
            except OSError as error:
                end(True, f"the gateway does not serve: {error!r}")
            end(
                all(isinstance(r, Error) for r in replies),
                f"with no login, SET, GET and FLUSHALL got {replies[:3]}; a wrong password got {replies[3]}",
            )
