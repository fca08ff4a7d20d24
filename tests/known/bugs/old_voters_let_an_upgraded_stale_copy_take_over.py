"""Early in an upgrade, one rack is upgraded. A replica there is cut off and evicted. The others lose power, and all but one intact copy
start on older folders. The cut heals 3 s later, and the stale replica must not take over. It shows if an old node renews the roll.
In the control all nodes are upgraded."""

import shutil
import time

from kit import CONTROL, EARLIER, Fleet, ask, cut, end, heal, reply, shards, until

PORTS = list(range(9000, 9009))
with Fleet() as fleet:
    fleet.binary = dict.fromkeys(PORTS, EARLIER)
    fleet.create(PORTS)
    copies = shards()[0, 5460]
    stale = copies[1]
    fleet.upgrade([port for port in PORTS if CONTROL or port % 3 == stale % 3])
    time.sleep(1)
    primary, *replicas = shards()[0, 5460]
    stale = stale if stale in replicas else replicas[0]
    assert stale not in fleet.binary
    (intact,) = set(replicas) - {stale}
    assert ask(9000, "SET", "b", "old") == "OK"
    time.sleep(6)  # The maps are saved.
    fleet.signal(PORTS, 19)
    for port in PORTS:
        shutil.copytree(fleet.root / str(port), fleet.root / f"copy{port}")
    cut([stale], [port for port in PORTS if port != stale])
    fleet.signal(PORTS, 18)
    assert until(lambda: reply(primary, "SET", "b", "new") == "OK", 10)
    older = [port for port in PORTS if port not in (stale, intact)]
    fleet.kill([*older, intact], power=True)
    for port in older:
        shutil.rmtree(fleet.root / str(port))
        (fleet.root / f"copy{port}").rename(fleet.root / str(port))
    fleet.start(older)
    time.sleep(3)
    before = reply(primary, "GET", "b")
    heal()
    until(lambda: reply(stale, "GET", "b") == "old", 8)
    first = reply(stale, "GET", "b")
    fleet.start([intact])
    time.sleep(5)
    then = reply(stale, "GET", "b")
    for port in PORTS:
        for line in open(fleet.root / f"{port}.log"):
            if "from their disks" in line or ("shard 0" in line and "took over" in line):
                print(port, "(old)" if port in fleet.binary else "(upgraded)", line.strip()[:230])
    end(
        "old" not in (first, then),
        f"GET: {before[:30]!r} before the cut heals, then {first[:30]!r}, and {then[:30]!r} with the intact copy back",
    )
