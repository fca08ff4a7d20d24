"""A cluster of one node loses power, and `chown -R` runs on its folder, as Kubernetes does it.
Right: the node serves its data again. The control leaves chown out."""

import subprocess
import time

import kit

with kit.Fleet(flags=["--restart-wait", "1s"]) as fleet:
    fleet.create([9000], "--replicas", 0)
    assert kit.until(lambda: kit.reply(9000, "SET", "hold", "12.50") == "OK", 20)
    time.sleep(3)
    fleet.kill([9000], power=True)
    time.sleep(3)
    if not kit.CONTROL:
        subprocess.run(["chown", "-R", ":9000", fleet.root / "9000"], check=True)
    fleet.start([9000])
    assert kit.until(lambda: kit.ask(9000, "PING"), 30)
    served = kit.until(lambda: kit.reply(9000, "GET", "hold") == "12.50", 12)
    kit.end(served, f"GET gives {kit.reply(9000, 'GET', 'hold')}")
