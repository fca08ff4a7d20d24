"""After a shrink, stopping the freed spares with SIGTERM must leave the remaining shard able to fail over.

Three shards shrink to one. After 15 s of calm the six spares get SIGTERM together, and end cleanly. Then the primary is killed.
The control stops the same spares one after another.
"""

import signal
import tempfile
import time
from pathlib import Path

from kit import CONTROL, C, ask, cluster, end, owner, signal_all, status, tool, until

RINGS = tempfile.TemporaryDirectory(dir="/dev/shm")  # A killed node leaves its ring behind.
SETTINGS = [f"ring-folder={RINGS.name}"]

with cluster(settings=SETTINGS) as (root, nodes):
    first = nodes[0]["port"]
    assert ask(first, "SET", "k", "v") == "OK"
    code, text = tool("reshard", f"127.0.0.1:{first}", "--shards", 1, "--yes")
    assert code == 0, text
    time.sleep(15)
    primary, replicas = owner(nodes, "k")
    spares = [n for n in nodes if n is not primary and n not in replicas]
    seats = status(first)["roll"]["seats"]
    print(f"{sum(n['id'] in seats for n in spares)} of the {len(seats)} voters are spares")

    def ended(node):
        try:
            return Path(f"/proc/{node['pid']}/stat").read_text().rsplit(")", 1)[1].split()[0] == "Z"
        except OSError:
            return True

    for group in [[n] for n in spares] if CONTROL else [spares]:
        signal_all(group, signal.SIGTERM)
        assert until(lambda: all(map(ended, group)), 15)
    time.sleep(3)
    signal_all([primary], signal.SIGKILL)
    back = until(lambda: any(C(n["port"])("SET", "k", "w") == "OK" for n in replicas), 20)
    problems = [p["text"] for p in status(replicas[0]["port"])["problems"] if p["severity"] == "critical"]
end(back, "a replica took over" if back else f"no replica took over in 20 s: {problems}")
