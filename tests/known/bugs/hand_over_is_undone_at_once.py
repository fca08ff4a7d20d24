"""A gateway cannot reach one primary. The manual's remedy is CLUSTER FAILOVER at a replica. The cluster hands the shard straight back.

The cluster has been quiet for 12 s. --control names the other replica, for which the rebalancer moves another shard instead.
"""

import subprocess
import time

from kit import CONTROL, C, cluster, end, gw, owner, until

with cluster() as (root, nodes), gw(nodes, 8990, "--hold-time", "2", "--doubt-time", "2") as g:
    time.sleep(12)
    primary, replicas = owner(nodes, "k")
    c, asker = C(g.port), C(replicas[0]["port"])
    assert c("INCR", "k") == 1
    port, slot = primary["port"], asker("CLUSTER", "KEYSLOT", "k")
    subprocess.run(
        ["nft", "-f", "-"],
        text=True,
        check=True,
        input=f"table ip cut {{ chain c {{ type filter hook input priority 0; tcp dport {port} drop; tcp sport {port} drop; }}; }}",
    )

    def leader():
        return next(r[2][1] for r in asker("CLUSTER", "SLOTS") if r[0] <= slot <= r[1])

    for replica in [replicas[1 if CONTROL else 0]] * 3:
        assert C(replica["port"])("CLUSTER", "FAILOVER") == "OK"
        began = time.time()
        until(lambda: leader() != port, 1)
        back = until(lambda: leader() == port, 15)
        print(
            f"handed to {replica['port']};",
            f"back at {port} after {time.time() - began:.2f} s;" if back else "it stayed;",
            "INCR:",
            reply := c("INCR", "k"),
        )
        if isinstance(reply, int):
            end(True, "the gateway's clients write again")
    end(False, "the shard stays down for this gateway")
