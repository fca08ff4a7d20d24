"""A transaction that replaces a library, or flushes, and also writes keys must survive a failover wholly or not at all.

The replicas are stopped for 0.15 s, so that the transaction is partly on its way when the primary is killed.
It is tried with FUNCTION LOAD REPLACE, and with FLUSHALL. Every key that is written is in one slot.
With --control the transaction begins with a plain SET in that slot.
"""

import os
import signal
import time

from kit import CONTROL, C, ask, cluster, end, owner, signal_all, until


def library(version):
    return f"#!lua name=fares\nredis.register_function('version', function() return '{version}' end)"


def trial(port, first, look):
    """Whether the first command's effect is there after the failover, and whether the last's is."""
    with cluster(shards=1, port=port) as (root, nodes):
        primary, replicas = owner(nodes, "{t}")
        c = C(primary["port"])
        assert c.pipeline(
            [
                ("FUNCTION", "LOAD", library("old")),
                ("SET", "elsewhere", "old"),
                ("MSET", "{t}:first", "old", "{t}:tariff", "old"),
            ]
        ) == ["fares", "OK", "OK"]
        c.send(("MULTI",), first, ("SET", "{t}:table", b"x" * 20_000_000), ("SET", "{t}:tariff", "new"))
        assert [c.read() for _ in range(4)] == ["OK"] + ["QUEUED"] * 3
        signal_all(replicas, signal.SIGSTOP)
        c.send(("EXEC",))
        time.sleep(0.15)
        os.kill(primary["pid"], signal.SIGKILL)
        signal_all(replicas, signal.SIGCONT)
        assert until(lambda: ask(replicas[0]["port"], "SET", "{t}:probe", 1) == "OK", 15)
        new = owner(replicas, "{t}")[0]["port"]
        seen = ask(new, *look), ask(new, "GET", "{t}:tariff")
        print(
            f"{first[0]}: after the failover {' '.join(map(str, look))} gives {seen[0]!r}, and the tariff is {seen[1]!r}"
        )
        return seen[0] != "old", seen[1] != "old"


if CONTROL:
    cases = [(("SET", "{t}:first", "new"), ("GET", "{t}:first"))]
else:
    cases = [
        (("FUNCTION", "LOAD", "REPLACE", library("new")), ("FCALL", "version", 0)),
        (("FLUSHALL",), ("GET", "elsewhere")),
    ]
halves = sum(first != last for first, last in (trial(9000 + 10 * i, *case) for i, case in enumerate(cases)))
end(halves == 0, f"{halves} of {len(cases)} transactions were half applied")
