"""`HELLO ... SETNAME` takes a name of any length, and the node keeps it outside `client-memory`.

A user with no rights opens 40 connections, each with a name of 20 MB, at a node whose `client-memory` is 64mb. The control uses CLIENT SETNAME.
Right: the name is refused, or counted, and the node grows by no more than a few times `client-memory`.
"""

import contextlib
import tempfile
import time
from pathlib import Path

from kit import CONTROL, C, cluster, end

with tempfile.TemporaryDirectory() as folder:
    Path(folder, "acl").write_text(
        "user guest on >guest-password +client|setname\nuser default on nopass ~* &* +@all\n"
    )
    with cluster(
        shards=1, replicas=0, settings=["client-memory=64mb", "maxmemory=64mb", f"acl-file={folder}/acl"]
    ) as (root, nodes):

        def resident():
            return int(open(f"/proc/{nodes[0]['pid']}/statm").read().split()[1]) * 4096 >> 20

        before, clients, name = resident(), [], b"n" * 20_000_000
        for _ in range(40):
            with contextlib.suppress(OSError):
                clients.append(C(9000))
                clients[-1]("AUTH", "guest", "guest-password")
                clients[-1](*(("CLIENT", "SETNAME", name) if CONTROL else ("HELLO", 2, "SETNAME", name)))
        time.sleep(3)
        grown = resident() - before
        end(grown < 300, f"the node grew by {grown} MB with client-memory 64mb")
