"""An empty node must join only its own cluster, also at an address that another cluster with the same secret once used.

Its only seed, which is not up yet, is at another such address. With --control both addresses are new.
"""

import signal
import time

from kit import CONTROL, C, children, cluster, end, signal_all

with cluster(shards=5) as (root, nodes), children() as spawn:
    dead = [node for node in nodes if node["rack"] == nodes[-1]["rack"]][-2:]
    signal_all(dead, signal.SIGKILL)
    time.sleep(2)
    port, seed = (9100, 9101) if CONTROL else (node["port"] for node in dead)
    spawn(["quorate", "node", f"--dir={root}/stranger", f"--port={port}", f"--join=127.0.0.1:{seed}"])
    time.sleep(8)
    known = len(C(port)("CLUSTER", "NODES").splitlines())
    end(known == 1, f"it knows of {known} nodes")
