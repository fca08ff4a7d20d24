"""A resharding whose source cannot open a link to one target's primary must go round it, or status must name the trouble.

New TCP connections to that primary's link port are dropped. Its replicas keep their links, and can be reached. It needs nft.
With --control nothing is dropped.
"""

import subprocess
import tempfile

from kit import CONTROL, children, cluster, end, owner, tool, until

with (
    tempfile.TemporaryDirectory(dir="/dev/shm") as rings,
    cluster(settings=[f"ring-folder={rings}"]) as (root, nodes),
    children() as spawn,
):
    port = owner(nodes, "{b}")[0]["port"]
    if not CONTROL:
        rules = (
            "table inet cut { chain in { type filter hook input priority 0; tcp dport %d tcp flags == syn drop; }\n}"
            % (port + 10000)
        )
        subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
    reshard = spawn(["quorate", "reshard", "127.0.0.1:9000", "--shards", "2", "--yes"])
    done = until(lambda: reshard.poll() == 0, 60)
    code, said = tool("status", "--strict", "127.0.0.1:9000")
    end(
        done or code != 0,
        f"Finished: {done}. status --strict exits with {code}: {' '.join(said.splitlines()[-2:])}",
    )
