"""One replica is still on the last release. It is cut off and evicted, and the other nodes lose power just after a write.

The voters return on older folders, and the cut ends. The write must not be missing. With --control every node is upgraded.
"""

import shutil
import time

from kit import CONTROL, EARLIER, Fleet, cut, end, heal, reply, shards, status, until

NODES = list(range(9000, 9009))
with Fleet() as fleet:
    fleet.binary = dict.fromkeys(NODES, EARLIER)
    fleet.create(NODES)
    stale = shards()[min(shards())][2]
    fleet.upgrade([port for port in NODES if port != stale or CONTROL])
    time.sleep(15)
    assert reply(9000, "SET", "b", "old") == "OK"
    voters = [int(node["address"].rpartition(":")[2]) for node in status(9000)["nodes"] if node["seat"]]
    primary = shards()[min(shards())][0]
    assert stale not in voters
    others = [port for port in fleet.procs if port != stale]
    time.sleep(7)  # So that every map is saved.
    fleet.signal(voters, 19)
    for port in voters:
        shutil.copytree(fleet.root / str(port), fleet.root / f"{port}.older")
    fleet.signal(voters, 18)
    time.sleep(1)
    cut([stale], others)
    assert [reply(primary, "SET", "b", value) for value in ("old", "new")] == ["OK", "OK"]
    fleet.kill(others, power=True)
    for port in voters:
        shutil.rmtree(fleet.root / str(port))
        (fleet.root / f"{port}.older").rename(fleet.root / str(port))
    heal()
    fleet.start(others)
    until(lambda: reply(stale, "GET", "b") in ("old", "new"), 20)
    got = reply(stale, "GET", "b")
    end(got != "old", f"GET gives {got!r}")
