"""The disks of a shard's three copies get their snapshots. Then a new node joins the cluster, and takes the place of a replica.
After another write the power fails, and those disks are put back. The new node, which is in sync and intact, stays off.
Right: the older value is not served. With --control the new node boots first."""

import time

from kit import CONTROL, Error, end, reply, shards, until
from storage_kit import Machines

ports, new = [9000, 9001, 9002], 9003
with Machines() as f:
    f.give_disks([*ports, new], "200M")
    f.create(ports, "--replicas", 2, "--shards", 1)
    ((*older, off),) = shards().values()
    assert until(lambda: reply(older[0], "SET", "k", "old") == "OK", 20)
    time.sleep(7)
    f.signal(ports, 19)
    for p in ports:
        f.snapshot(p, "old")
    f.signal(ports, 18)
    f.start([new])
    assert until(lambda: f":{new}@" in reply(older[0], "CLUSTER", "NODES"), 30)
    f.power_cut([off])
    assert until(lambda: new in shards(older[0])[0, 16383], 30)
    assert until(lambda: reply(older[0], "SET", "k", "new") == "OK", 20)
    time.sleep(3)
    f.power_cut([*older, new])
    for p in ports:
        f.put_back(p, "old")
    f.start([new] * CONTROL + ports)
    seen = []
    until(lambda: seen.append(reply(older[0], "GET", "k")) or not isinstance(seen[-1], Error), 26)
end(seen[-1] != "old", f"'new' was acknowledged, and GET gave {seen[-1]!r}")
