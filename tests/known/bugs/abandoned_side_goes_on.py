"""Two racks of three are paused, and `recover` replaces their voters. When they wake, only one side may take writes.

With --control nobody recovers.
"""

import signal
import time

from kit import CONTROL, C, cluster, end, signal_all, tool

with cluster(replicas=1) as (root, nodes):
    kept = [node for node in nodes if node["rack"] == nodes[0]["rack"]]
    away = [node for node in nodes if node not in kept]
    signal_all(away, signal.SIGSTOP)
    try:
        time.sleep(4)
        if not CONTROL:
            said = tool("recover", f"127.0.0.1:{kept[0]['port']}", "--yes", "--timeout", 10)[1]
            assert "The roll is lost" in said, said
    finally:
        signal_all(away, signal.SIGCONT)
    time.sleep(10)
    takers = {
        key: [node["port"] for node in nodes if C(node["port"])("SET", key, 1) == "OK"] for key in "abc"
    }
    end(
        all(len(ports) <= 1 for ports in takers.values()),
        f"the nodes that took a write of each key: {takers}",
    )
