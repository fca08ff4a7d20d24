"""One client of a gateway subscribes to one pattern of notifications, on three shards.
Right outcome: PUBSUB NUMPAT gives 1. The control's pattern matches no notification."""

from kit import CONTROL, C, ask, cluster, end, gw, until

with cluster(shards=3, settings=["maxmemory=100mb"]) as (root, nodes), gw(nodes) as g:
    assert until(lambda: ask(g.port, "SET", "warm", 1) == "OK", 10)
    subscriber = C(g.port)
    assert subscriber("PSUBSCRIBE", "news*" if CONTROL else "__key*")[0] == "psubscribe"
    count = ask(g.port, "PUBSUB", "NUMPAT")
    end(count == 1, f"PUBSUB NUMPAT gave {count}")
