"""SCRIPT LOAD at the node that CLUSTER SLOTS names as primary must store the script, also during an election.

A primary is killed. A client keeps reading the map and loading a new script at that shard's primary. Up to ten clusters are tried.
With --control it begins a second after the kill.
"""

import os
import signal
import tempfile
import time

from kit import CONTROL, C, Error, cluster, end, owner

missing = total = 0
for first_port in range(9000, 9200, 20):
    if missing:
        break
    with (
        tempfile.TemporaryDirectory(dir="/dev/shm") as rings,
        cluster(port=first_port, settings=[f"ring-folder={rings}"]) as (root, nodes),
    ):
        primary, replicas = owner(nodes, "{b}")
        links = {n["port"]: C(n["port"]) for n in replicas}
        os.kill(primary["pid"], signal.SIGKILL)
        time.sleep(1 if CONTROL else 0)
        hashes, stop = [], time.time() + 2
        while time.time() < stop:
            for link in links.values():
                if (port := link("CLUSTER", "SLOTS")[0][2][1]) in links:
                    hashes.append(links[port]("SCRIPT", "LOAD", f"return {len(hashes)}"))
        hashes = [h for h in hashes if not isinstance(h, Error)]
        missing += links[owner(replicas, "{b}")[0]["port"]]("SCRIPT", "EXISTS", *hashes).count(0)
        total += len(hashes)
end(missing == 0, f"{missing} of {total} scripts whose SCRIPT LOAD succeeded are not stored")
