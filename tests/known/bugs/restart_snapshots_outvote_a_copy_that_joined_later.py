"""A replica's machine is off. The disks of the other two copies get their snapshots, and then a spare takes the replica's place. After more writes the
power fails, those two disks are put back, and the old replica boots with them. The former spare, which is in sync and intact, is slow to boot.
The shard must wait for it, or serve the acknowledged value (B1). With default settings it serves the older one.
With --control the former spare boots with the others."""

import time

from kit import CONTROL, Error, end, reply, shards, tool, until
from storage_kit import Machines, at

ports = list(range(9000, 9004))
with Machines() as f:
    f.give_disks(ports, "200M")
    f.create(ports, "--replicas", 2, "--shards", 1)
    (copies,) = shards().values()
    (spare,) = set(ports) - set(copies)
    *older, off = copies
    assert until(lambda: reply(older[0], "SET", "k", "old") == "OK", 20)
    time.sleep(7)
    f.power_cut([off])
    time.sleep(2)
    for p in older:
        f.signal([p], 19), f.snapshot(p, "old"), f.signal([p], 18)
    assert until(lambda: spare in shards(older[0])[0, 16383], 30)
    for _ in range(12):
        assert until(lambda: reply(older[0], "SET", "k", "new") == "OK", 20)
        time.sleep(1)
    assert spare in shards(older[0])[0, 16383]
    f.power_cut([*older, spare])
    for p in older:
        f.put_back(p, "old")
    f.start([spare] * CONTROL + copies)
    began, seen = time.time(), []
    until(lambda: seen.append(reply(older[0], "GET", "k")) or not isinstance(seen[-1], Error), 26)
    waited = time.time() - began
    if not CONTROL:
        f.start([spare])
        time.sleep(5)
    print(tool("status", at(older[0]))[1].split("\n\n")[-1])
    last = reply(older[0], "GET", "k")
end(
    "old" not in (seen[-1], last),
    f"'new' was acknowledged; after {waited:.1f} s GET gave {seen[-1]!r}, and with all nodes up {last!r}",
)
