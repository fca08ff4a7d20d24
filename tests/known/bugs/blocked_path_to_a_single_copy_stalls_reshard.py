"""Shards have one copy, and new connections to the link ports of a move's source and target are dropped. The resharding must end.

With --control nothing is dropped. It needs nft.
"""

import subprocess

from kit import CONTROL, children, cluster, end, shards, until

with cluster(replicas=0) as (root, nodes), children() as spawn:
    if not CONTROL:
        first, _, last = (ports[0] + 10000 for _, ports in sorted(shards().items()))
        rule = f"tcp dport {{ {first}, {last} }} tcp flags == syn drop"
        text = f"table inet cut {{ chain in {{ type filter hook input priority 0; {rule}; }}\n}}"
        subprocess.run(["nft", "-f", "-"], input=text, text=True, check=True)
    reshard = spawn(["quorate", "reshard", "127.0.0.1:9000", "--shards", "2", "--yes"])
    done = until(lambda: reshard.poll() == 0, 15)
    end(done, f"finished: {done}")
