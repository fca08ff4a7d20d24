"""Every sync hangs at all three copies of a shard, and one write waits for them. A client reads another key for 8 s, and follows redirects.
Right: each read gives the value within 2 s, since that key has no unsynced write. In the control only one replica's disk hangs."""

import time

from kit import CONTROL, C, Fleet, end, reply, shards, tool, until
from storage_kit import start_with_slow_syncs

NODES = [9000, 9001, 9002]
with Fleet() as fleet:
    switches = start_with_slow_syncs(fleet, NODES, seconds=60)
    fleet.create([], "--replicas", 2, *(f"127.0.0.1:{p}" for p in NODES))
    assert tool("wait", "127.0.0.1:9000", "--timeout", 60)[0] == 0
    assert until(lambda: reply(9000, "SET", "quiet", "value") == "OK", 30)
    time.sleep(2)  # No earlier sync is then under way, so the disks hang together.
    ((primary, replica, _),) = shards().values()
    for p in [replica] if CONTROL else NODES:
        switches[p].touch()
    (writer := C(primary)).send(("SET", "busy", "value"))
    began = time.time()
    while (asked := time.time()) < began + 8:
        got = reply(primary, "GET", "quiet")
        if got != "value" or time.time() > asked + 2:
            end(False, f"after {asked - began:.1f} s, GET took {time.time() - asked:.1f} s and gave {got!r}")
        time.sleep(0.02)
    end(True, "each GET gave the value")
