"""Every node has been upgraded, and one of two gateways still runs 0.3.1. Each gateway publishes to a subscriber at the other.
Right outcome: both count one subscriber. In the control both gateways have been upgraded."""

import subprocess
import time

from kit import CONTROL, EARLIER, QUORATE, C, Fleet, ask, end, gw, status, until

PORTS, OLD = range(9000, 9006), 8991

with Fleet() as fleet:
    fleet.binary = dict.fromkeys(PORTS, EARLIER)
    fleet.create(PORTS, "--replicas", 1)
    fleet.upgrade(PORTS)
    assert until(lambda: status(PORTS[0])["protocol_level"] > 4, 10)
    command = [QUORATE if CONTROL else EARLIER, "gateway", f"--port={OLD}", f"--join=127.0.0.1:{PORTS[0]}"]
    fleet.procs[OLD] = subprocess.Popen(command, stderr=subprocess.DEVNULL)
    with gw([{"port": port} for port in PORTS]) as new:
        counts = []
        for channel, publisher, listener in ("a", new.port, OLD), ("b", OLD, new.port):
            subscriber = C(listener)
            assert subscriber("SUBSCRIBE", channel)[2] == 1
            time.sleep(1.5)
            counts.append(ask(publisher, "PUBLISH", channel, "text"))
            assert subscriber.read() == ["message", channel, "text"]
        end(counts == [1, 1], f"the upgraded gateway counted {counts[0]}, and the other {counts[1]}")
