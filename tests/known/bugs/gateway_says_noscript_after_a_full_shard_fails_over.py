"""A gateway's client runs a script in a transaction at a full shard, whose primary is then killed.
Right: EVALSHA still works. In the control the shard has room."""

import hashlib
import signal

from kit import CONTROL, C, cluster, end, gw, owner, signal_all

SHA = hashlib.sha1(b"return 7").hexdigest()
with cluster(shards=1, settings=["maxmemory=30mb"]) as (_, nodes), gw(nodes) as gateway:
    c = C(gateway.port, 60)
    assert CONTROL or any(c("SET", n, "x" * 500_000).startswith("OOM") for n in range(200))
    assert c.pipeline([("MULTI",), ("EVAL", "return 7", 1, "a"), ("EXEC",)])[-1] == [7]
    assert c("DEL", "a") == 0
    signal_all([owner(nodes, "a")[0]], signal.SIGKILL)
    assert c("GET", "a") is None
    got = c("EVALSHA", SHA, 1, "a")
    assert got == 7 or got.startswith("NOSCRIPT"), got
end(got == 7, f"EVALSHA got {got}")
