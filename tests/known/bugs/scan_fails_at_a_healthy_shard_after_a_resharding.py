"""A cluster grows from two shards to three, and later every copy of the third is killed. SCAN at the other two primaries
must still list those shards' own keys, since a shard that is down fails only its own slots.
With --control the cluster has three shards from the start."""

import signal
import time

from commands_kit import fill, must, primaries, scan, up
from kit import CONTROL, C, Error, end, signal_all, until

KEYS = [f"hold:{i}" for i in range(1500)]
with up("--shards", 3 if CONTROL else 2, "--spares", 0 if CONTROL else 3) as (root, nodes):
    fill(9000, KEYS)
    first = {copy[1] for r in sorted(C(9000)("CLUSTER", "SLOTS"))[:2] for copy in r[2:]}
    if not CONTROL:
        must("reshard", "127.0.0.1:9000", "--shards", 3, "--yes")
    time.sleep(5)
    healthy = [port for port in primaries(9000) if port in first]
    assert len(healthy) == 2 and len(first) == 6
    own = {port: C(port).pipeline([("MULTI",), ("KEYS", "*"), ("EXEC",)])[2][0] for port in healthy}
    signal_all([n for n in nodes if n["port"] not in first], signal.SIGKILL)
    time.sleep(8)
    failures = []
    for port in healthy:
        assert until(lambda: C(port)("SET", own[port][0], 2) == "OK", 20)
        if isinstance(listed := scan(port), Error) or not set(own[port]) <= set(listed):
            failures.append(listed if isinstance(listed, Error) else "keys are missing")
end(
    not failures,
    f"{len(failures)} of 2 scans failed at primaries that take writes: {sorted(set(failures))}",
)
