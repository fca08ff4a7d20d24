"""A caching client runs a read-only script through a gateway. The script follows a pointer to another key of the slot, which then changes.
Right outcome: the client is told to drop that key or everything, as at a node. In the control the script declares both keys."""

import contextlib

from field_kit import Caching
from kit import CONTROL, ask, cluster, end, gw, owner, until

SCRIPT = "return redis.call('get', redis.call('get', KEYS[1]))"


def is_told(port):
    assert ask(port, "MSET", "{p}current", "{p}v1", "{p}v1", "old") == "OK"
    with contextlib.closing(Caching(port)) as c:
        keys = ("{p}current", "{p}v1") if CONTROL else ("{p}current",)
        assert c("EVAL_RO", SCRIPT, len(keys), *keys) == "old"
        assert ask(port, "SET", "{p}v1", "new") == "OK"
        return c.told("{p}v1", 5) or "{p}current" in c.heard


with cluster(shards=1, settings=["maxmemory=200mb"]) as (root, nodes), gw(nodes) as g:
    assert until(lambda: ask(g.port, "SET", "warm", 1) == "OK", 10)
    direct, through = is_told(owner(nodes, "p")[0]["port"]), is_told(g.port)
    end(through, f"told of the change at a node: {direct}; through a gateway: {through}")
