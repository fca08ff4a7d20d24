"""Notifications are off. 400 clients of a gateway with 4,096 descriptors subscribe to the classic pattern *:news, in a cluster of eight shards.
All must be served, as on 0.3.0. In the control the pattern is a*:news."""

import contextlib
import resource

from kit import CONTROL, C, Error, ask, cluster, end, gw, until

with cluster(shards=8, replicas=0, settings=["maxmemory=100mb"]) as (root, nodes):
    resource.setrlimit(resource.RLIMIT_NOFILE, (4096, 4096))
    with gw(nodes) as g:
        assert until(lambda: ask(g.port, "SET", "warm", 1) == "OK", 10)
        clients, heard = [], 0
        while len(clients) < 400:
            c = C(g.port, 40)
            if isinstance(reply := c("PSUBSCRIBE", "a*:news" if CONTROL else "*:news"), Error):
                break
            clients.append(c)
        ask(g.port, "PUBLISH", "a:news", "m")
        for c in clients:
            with contextlib.suppress(ConnectionError):
                heard += c.read()[-1] == "m"
end(heard == 400, f"{heard} of 400 heard the message; the last PSUBSCRIBE got {reply}")
