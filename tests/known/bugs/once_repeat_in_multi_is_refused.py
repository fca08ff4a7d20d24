"""A repeat of ONCE must get the first reply on a full shard, also inside MULTI.

MULTI, ONCE ... DECRBY, EXEC runs once. It is repeated when the shard is full.
An error that means "did not happen" tells the caller that a charge was not made, though it was.
With --control the ONCE is sent by itself.
"""

from kit import CONTROL, C, ask, cluster, end, owner

ONCE = ("ONCE", "{r}:once:trip", 600000, "DECRBY", "{r}:balance", 250)


def charge(port):
    if CONTROL:
        return [C(port)(*ONCE)]
    return C(port).pipeline([("MULTI",), ONCE, ("EXEC",)])[-1]


with cluster(shards=1, settings=["maxmemory=16mb"]) as (root, nodes):
    port = owner(nodes, "{r}")[0]["port"]
    ask(port, "SET", "{r}:balance", 1000)
    assert charge(port) == charge(port) == [750]
    assert any(ask(port, "SET", "{r}:filler:%d" % i, b"x" * (1 << 20)) != "OK" for i in range(64))
    full = charge(port)
    end(
        full == [750],
        f"The repeat on a full shard got {full!r}, and the balance is {ask(port, 'GET', '{r}:balance')}",
    )
