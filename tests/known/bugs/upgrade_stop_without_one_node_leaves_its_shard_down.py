"""Two of three nodes have been upgraded from 0.2.1 when the power fails, and the third does not return.
Right: with restart-without-silent, the shard serves again. In the control the upgrade has ended."""

import time

import kit
from tools_kit import must

NODES = [9000, 9001, 9002]
with kit.Fleet() as fleet:
    fleet.binary = dict.fromkeys(NODES, kit.EARLIER)
    fleet.create(NODES)
    fleet.flags = ["--restart-without-silent", "yes", "--restart-wait", "1s"]
    fleet.upgrade(NODES if kit.CONTROL else NODES[:2])
    assert kit.until(lambda: kit.reply(9000, "SET", "hold", "12.50") == "OK", 20)
    time.sleep(5)
    must("wait", "127.0.0.1:9000")
    fleet.kill(NODES, power=True)
    fleet.start(NODES[:2])
    assert kit.until(lambda: kit.ask(9000, "PING") and kit.ask(9001, "PING"), 30)
    served = kit.until(lambda: kit.reply(9000, "GET", "hold") == "12.50", 12)
    kit.end(served, f"GET gives {kit.reply(9000, 'GET', 'hold')}")
