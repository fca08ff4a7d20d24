"""The power fails at a shard's three nodes and at a spare that never held data. All but the spare return.
Right: the shard serves its key soon after `restart-wait`. In the control the spare returns too."""

from kit import CONTROL, Fleet, end, reply, shards, tool, until

NODES = range(9000, 9004)
with Fleet(flags=["--restart-wait=3s"]) as fleet:
    fleet.create(NODES, "--replicas", 2, "--shards", 1)
    assert tool("wait", "127.0.0.1:9000", "--timeout", 60)[0] == 0
    (copies,) = shards().values()
    (spare,) = set(NODES) - set(copies)
    assert until(lambda: reply(9000, "SET", "key", "kept") == "OK", 30)
    fleet.kill(NODES, power=True)
    fleet.start(NODES if CONTROL else copies)

    def outcome():
        return reply(copies[0], "GET", "key")

    assert until(lambda: (got := outcome()) == "kept" or f"127.0.0.1:{spare}" in got, 60), outcome()
    right = until(lambda: outcome() == "kept", 10)
    end(right, f"GET gives {outcome()!r}")
