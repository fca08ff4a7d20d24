"""All nodes are killed, and two disks get snapshots. The disks move to other hosts, where a write is acknowledged, and those hosts lose power.
The snapshots are then started on the first hosts, whose shared memory still has their receipts. The intact third node is slow to boot.
Right: the shard waits for that node. In the control the first hosts have rebooted. It needs loop devices and mkfs.ext4."""

import time

from kit import CONTROL, end, reply, tool, until
from storage_kit import Machines

NODES, PUT_BACK = [9000, 9001, 9002], [9000, 9001]


def write(value):
    assert until(lambda: reply(9000, "SET", "key", value) == "OK", 60)
    assert tool("wait", "127.0.0.1:9000", "--timeout", 60)[0] == 0


with Machines(flags=["--restart-wait=3s"]) as fleet:
    fleet.give_disks(NODES, "300M")
    fleet.create(NODES)
    write("old")
    time.sleep(2)
    fleet.kill(NODES, power=CONTROL)
    for p in PUT_BACK:
        fleet.unmount(p)
        fleet.snapshot(p, "snapshot")
        fleet.mount(p)

    first_hosts = fleet.rings
    fleet.rings = first_hosts / "other hosts"
    fleet.rings.mkdir()
    fleet.start(NODES)
    write("new")
    time.sleep(10)  # The promises leave out snapshots of the last few seconds.
    fleet.kill(NODES, power=True)

    fleet.rings = first_hosts
    for p in PUT_BACK:
        fleet.put_back(p, "snapshot")
    fleet.start(PUT_BACK)
    until(lambda: reply(9000, "GET", "key") == "old", 20)
    got = reply(9000, "GET", "key")
    assert got == "old" or "is down" in got, got
end(got != "old", f"'new' was acknowledged, and GET gives {got!r}")
