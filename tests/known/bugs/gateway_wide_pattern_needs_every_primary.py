"""Notifications are off. A gateway's client subscribes to the classic pattern *:news. Then the subscriber links to one primary after another are broken, with CLIENT KILL.
The client has missed nothing, and must stay open, as on 0.3.0. In the control the pattern is a*:news."""

import time

from kit import CONTROL, C, ask, cluster, end, gw, owner, until

with cluster(shards=3, settings=["maxmemory=100mb"]) as (root, nodes), gw(nodes) as g:
    assert until(lambda: ask(g.port, "SET", "warm", 1) == "OK", 10)
    closed = 0
    for key in "abc":
        c = C(g.port)
        assert c("PSUBSCRIBE", "a*:news" if CONTROL else "*:news")[2] == 1
        time.sleep(1)
        links = sum(len(ask(n["port"], "CLIENT", "LIST", "TYPE", "pubsub").splitlines()) for n in nodes)
        ask(owner(nodes, key)[0]["port"], "CLIENT", "KILL", "TYPE", "pubsub")
        time.sleep(1)
        ask(g.port, "PUBLISH", "a:news", "m")
        try:
            assert c.read()[-1] == "m"
        except ConnectionError:
            closed += 1
        c.close()
end(not closed, f"the subscriber had {links} links, and was closed at {closed} of 3 breaks")
