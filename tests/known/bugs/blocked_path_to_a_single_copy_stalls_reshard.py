"""Shards have one copy, and new connections to one's link port are dropped. A resharding into it must end.

With --control nothing is dropped. It needs nft.
"""

import subprocess

from kit import CONTROL, children, cluster, end, owner, until

with cluster(replicas=0) as (root, nodes), children() as spawn:
    if not CONTROL:
        rule = f"tcp dport {owner(nodes, '{b}')[0]['port'] + 10000} tcp flags == syn drop"
        text = f"table inet cut {{ chain in {{ type filter hook input priority 0; {rule}; }}\n}}"
        subprocess.run(["nft", "-f", "-"], input=text, text=True, check=True)
    reshard = spawn(["quorate", "reshard", "127.0.0.1:9000", "--shards", "2", "--yes"])
    done = until(lambda: reshard.poll() == 0, 15)
    end(done, f"finished: {done}")
