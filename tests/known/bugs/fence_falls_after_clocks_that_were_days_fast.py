"""Four hosts of a cluster that has once been recovered lose power. The shard's three return with clocks that are two days fast, and go on without the spare. Their clocks are then set right.
Later the three are destroyed, and `recover` runs at the spare. Right: FENCE does not fall. With --control no clock is ever wrong."""

import shutil
import time

from kit import CONTROL, Error, end, reply, shards, tool, until
from storage_kit import Machines, at

ports = list(range(9000, 9004))
with Machines(flags=["--restart-without-silent", "yes"]) as f:
    f.create(ports, "--replicas", 2, "--shards", 1)
    kept = min(shards()[0, 16383])
    lost = [p for p in ports if p != kept]
    f.kill(lost, power=True)
    time.sleep(3)
    assert tool("recover", at(kept), "--yes", "--all", "--gone", ",".join(f"h{p}" for p in lost))[0] == 0
    for p in lost:
        shutil.rmtree(f.root / str(p))
    f.start(lost)
    assert all(tool("wait", at(p))[0] == 0 for p in ports)
    assert until(lambda: len(shards()[0, 16383]) == 3, 30)
    assert until(lambda: reply(9000, "SET", "k", 1) == "OK", 20)
    time.sleep(2)
    rest = shards()[0, 16383]
    (away,) = set(ports) - set(rest)
    f.kill(ports, power=True)
    for ahead in 2 * 86400 * (not CONTROL), 0:
        f.ahead = lambda p: ahead
        f.start(rest)
        assert until(lambda: reply(rest[0], "SET", "k", 2) == "OK", 40)
        before = reply(rest[0], "FENCE", "k")[1]
        f.kill(rest)
    f.start([away])
    time.sleep(4)
    for _ in range(2):
        tool("recover", at(away), "--yes", "--all", "--gone", ",".join(f"h{p}" for p in rest))
    assert until(lambda: not isinstance(reply(away, "FENCE", "k"), Error), 10), reply(away, "FENCE", "k")
    after = reply(away, "FENCE", "k")[1]
end(after > before, f"FENCE gave {before} before the recovery, and {after} after it")
