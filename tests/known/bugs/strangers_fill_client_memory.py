"""Clients that have not logged in can fill a node's `client-memory`, and the node then closes clients that have.

Each stranger writes a pipeline of 3 MB and reads none of its NOAUTH replies, as a bulk loader with no password would. A logged-in client then sets an 8 MB value.
In the control the strangers send one PING each.
Right: a stranger costs little memory or is closed, and the logged-in client is served.
"""

import contextlib
import os
import socket
import time

from kit import CONTROL, C, cluster, end

env = {**os.environ, "QUORATE_PASSWORD": "admin-password"}
with cluster(shards=1, replicas=0, env=env, settings=["client-memory=64mb"]) as (root, nodes):

    def resident():
        return int(open(f"/proc/{nodes[0]['pid']}/statm").read().split()[1]) * 4096 >> 20

    before, strangers = resident(), []
    for _ in range(40):
        strangers.append(socket.create_connection(("127.0.0.1", 9000), 2))
        with contextlib.suppress(OSError):
            strangers[-1].sendall(b"PING\r\n" * (1 if CONTROL else 500_000))
    time.sleep(1)
    held, closed = resident() - before, 0
    for _ in range(5):
        try:
            c = C(9000)
            assert c("AUTH", "admin-password") == "OK" and c("SET", "map", b"m" * (8 << 20)) == "OK"
            c.close()
        except OSError:
            closed += 1
    end(
        closed == 0,
        f"40 strangers made the node grow by {held} MB, and {closed} of 5 logged-in clients were closed",
    )
