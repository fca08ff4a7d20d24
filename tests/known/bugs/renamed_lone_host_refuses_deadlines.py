"""A cluster of one host forgets a spare, and later reboots under a new host name.
Right: it takes deadlines, since it only ever had one host. In the control no node is forgotten."""

import time

import kit
from reboot_kit import reboot

NODES = [9000, 9001, 9002]
with kit.Fleet(host=lambda port: "old-name") as fleet:
    fleet.create(NODES if kit.CONTROL else [*NODES, 9003])
    copies = next(iter(kit.shards().values()))
    for spare in set(fleet.procs) - set(copies):
        fleet.kill([spare])
        assert kit.until(
            lambda: kit.tool("forget", f"127.0.0.1:{copies[0]}", f"127.0.0.1:{spare}")[0] == 0, 30
        )
    time.sleep(3)
    reboot(fleet, copies)
    fleet.host = lambda port: "new-name"
    fleet.start(copies)
    assert kit.until(lambda: kit.reply(copies[0], "SET", "plain", 1) == "OK", 60)
    taken = kit.until(lambda: kit.reply(copies[0], "SET", "hold", 1, "EX", 60) == "OK", 8)
    kit.end(taken, f"SET with EX gives {kit.reply(copies[0], 'SET', 'hold', 1, 'EX', 60)}")
