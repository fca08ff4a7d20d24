"""A cluster is recovered at its last host, whose clock is an hour fast after a reboot. Two new hosts with right clocks then join.
Right: it takes deadlines, at the latest after trust-clock. In the control the last host's clock is right."""

import time

import kit
from reboot_kit import reboot


def hold():
    return kit.reply(9000, "SET", "hold", 1, "EX", 60)


with kit.Fleet(flags=["--restart-wait", "1s"]) as fleet:
    fleet.create([9000, 9001, 9002])
    time.sleep(3)
    reboot(fleet, [9000, 9001, 9002])
    fleet.ahead = lambda port: 3600 if port == 9000 and not kit.CONTROL else 0
    fleet.start([9000])
    assert kit.until(lambda: kit.ask(9000, "PING"), 30)
    recover = ("recover", "127.0.0.1:9000", "--yes", "--gone", "h9001,h9002")
    assert kit.until(lambda: kit.tool(*recover)[0] == 0 and kit.reply(9000, "GET", "plain") is None, 60)
    fleet.start([9004, 9005])
    assert kit.until(
        lambda: all(f":{port}@" in kit.ask(9000, "CLUSTER", "NODES") for port in (9004, 9005)), 30
    )
    if not kit.until(lambda: hold() == "OK", 8):
        print(kit.tool("trust-clock", "127.0.0.1:9000", "--yes"))
    taken = kit.until(lambda: hold() == "OK", 4)
    assert taken or "clock" in hold(), hold()
    kit.end(taken, f"SET with EX gives {hold()}")
