"""A gateway loses its network just as a client sends CONFIG SET. The client gets TRYAGAIN, so the setting must never change.
--control begins the cut early enough that the gateway's links have been closed."""

import subprocess
import time

from kit import CONTROL, C, cluster, end, gw, until

with cluster(shards=1) as (root, nodes), gw(nodes) as g:
    c = C(g.port, 60)
    assert c("SET", "k", 1) == c("CONFIG", "SET", "notify-keyspace-events", "") == "OK"
    subprocess.run(
        ["nft", "-f", "-"],
        text=True,
        check=True,
        input="table ip cut { chain c { type filter hook input priority 0; tcp dport 9000-9002 drop; tcp sport 9000-9002 drop; }; }",
    )
    time.sleep(15 if CONTROL else 0)
    reply = c("CONFIG", "SET", "notify-keyspace-events", "Ex")
    subprocess.run(["nft", "delete", "table", "ip", "cut"], check=True)

    def values():
        return [C(n["port"])("CONFIG", "GET", "notify-keyspace-events")[1] for n in nodes]

    until(lambda: all(values()), 20)
    end(
        not (reply.startswith("TRYAGAIN") and any(values())),
        f"CONFIG SET got {reply!r}; the nodes now have {values()}",
    )
