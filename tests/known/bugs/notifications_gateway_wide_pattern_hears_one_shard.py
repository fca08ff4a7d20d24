"""Clients of a gateway subscribe to key events with patterns that do not begin with __key, such as *:expired, and 300 keys of three shards expire.
Right outcome: each hears all 300, since a gateway brings the events of every shard. In the control the patterns begin with __key."""

from kit import CONTROL, C, ask, cluster, end, gw, until

KEYS = 300
PATTERNS = ["__key*:expired"] if CONTROL else ["*:expired", "__*__:expired", "*"]
with (
    cluster(shards=3, settings=["maxmemory=200mb", "notify-keyspace-events=Ex"]) as (root, nodes),
    gw(nodes) as g,
):
    assert until(lambda: ask(g.port, "SET", "warm", 1) == "OK", 10)
    subscribers = {pattern: C(g.port) for pattern in PATTERNS}
    for pattern, c in subscribers.items():
        assert c("PSUBSCRIBE", pattern)[0] == "psubscribe"
    assert set(C(g.port).pipeline([("SET", f"hold:{n}", 1, "PX", 100) for n in range(KEYS)])) == {"OK"}
    assert until(lambda: ask(g.port, "DBSIZE") == 1, 20)
    heard = dict.fromkeys(PATTERNS, 0)
    for pattern, c in subscribers.items():
        while c.ready(2):
            heard[pattern] += c.read()[3].startswith("hold:")
    end(set(heard.values()) == {KEYS}, f"of {KEYS} expiries, each pattern heard: {heard}")
