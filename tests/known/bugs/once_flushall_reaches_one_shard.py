"""Through a gateway, FLUSHALL inside ONCE must empty every shard, or be refused. With --control it is sent bare."""

import tempfile

from kit import CONTROL, C, Error, cluster, end, gw

with (
    tempfile.TemporaryDirectory(dir="/dev/shm") as rings,
    cluster(settings=[f"ring-folder={rings}"]) as (root, nodes),
    gw(nodes) as gateway,
):
    c = C(gateway.port)
    assert c.pipeline([("SET", f"k{i}", i) for i in range(3000)]) == ["OK"] * 3000
    reply = c(*(() if CONTROL else ("ONCE", "token", 60_000)), "FLUSHALL")
    left = len(c("KEYS", "k*"))
    end(
        left == (3000 if isinstance(reply, Error) else 0),
        f"The reply was {reply!r}, and {left} of 3000 keys are left",
    )
