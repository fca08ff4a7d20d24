"""Of three nodes, one replica is stopped with SIGTERM, the other is killed, and the first is started again. The primary runs throughout.
Right: the shard takes writes again, since it has its primary, a second copy and most of its voters.
In the control the first replica is killed too, and so leaves a receipt in its shared memory."""

import signal

from kit import CONTROL, Fleet, end, reply, shards, tool, until

with Fleet(flags=["--restart-wait=3s"]) as fleet:
    fleet.create([9000, 9001, 9002])
    assert tool("wait", "127.0.0.1:9000", "--timeout", 60)[0] == 0
    ((primary, first, second),) = shards().values()
    fleet.kill([first], signal.SIGKILL if CONTROL else signal.SIGTERM)
    assert until(lambda: reply(primary, "SET", "key", "before") == "OK", 30)
    assert list(shards(primary).values()) == [[primary, second]]
    fleet.kill([second])
    fleet.start([first])

    def outcome():
        return reply(primary, "SET", "key", "after")

    assert until(lambda: (got := outcome()) == "OK" or "is down" in got, 60)
    right = until(lambda: outcome() == "OK", 8)
    end(right, f"SET gives {outcome()!r}")
