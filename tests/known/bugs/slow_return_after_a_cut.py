"""A gateway is cut off from a primary for 1.5, 3.5 and 7 s, with a write in flight. Each time its reply must come within 0.4 s of the cut's end.
The control cuts it off from a replica. It needs nft."""

import subprocess
import time

from kit import CONTROL, C, cluster, end, gw, owner, until

with cluster(shards=1) as (root, nodes), gw(nodes) as g:
    p, replicas = owner(nodes, "k")
    port = (replicas[0] if CONTROL else p)["port"]
    c = C(g.port, 60)
    late = {}
    subprocess.run(
        "nft add table inet cut; nft add chain inet cut i '{ type filter hook input priority 0; }'",
        shell=True,
        check=True,
    )
    for cut in 1.5, 3.5, 7:
        assert until(lambda: isinstance(c("INCR", "k"), int), 20)
        time.sleep(2)
        subprocess.run(
            f"nft 'add rule inet cut i tcp dport {port} drop; add rule inet cut i tcp sport {port} drop'",
            shell=True,
            check=True,
        )
        c.send(["INCR", "k"])
        time.sleep(cut)
        subprocess.run("nft flush chain inet cut i".split(), check=True)
        healed = time.time()
        r = c.read()
        late[cut] = (round(time.time() - healed, 2), str(r)[:8])
    end(
        all(t < 0.4 and r.isdigit() for t, r in late.values()),
        f"for each cut, the wait after its end and the reply: {late}",
    )
