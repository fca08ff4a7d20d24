"""Messages are published while the nodes run 0.3.1. A client subscribes 3 s after the upgrade's end, and the hub is then killed.
Right outcome: the subscriber stays through that failover. In the control nothing is published before the upgrade's end."""

import time

from kit import CONTROL, EARLIER, C, Fleet, ask, end, reply, shards, status, until

PORTS = range(9000, 9003)

with Fleet() as fleet:
    fleet.binary = dict.fromkeys(PORTS, EARLIER)
    fleet.create(PORTS)
    fleet.upgrade(PORTS[:-1])
    for number in range(0 if CONTROL else 20):
        assert ask(PORTS[0], "PUBLISH", f"news{number}", "text") == 0
    fleet.upgrade(PORTS[-1:])
    assert until(lambda: status(PORTS[0])["protocol_level"] > 4, 10)
    time.sleep(3)
    ((hub, replica, _),) = shards().values()
    subscriber = C(replica)
    assert subscriber("SUBSCRIBE", "news")[2] == 1
    fleet.kill([hub])
    assert until(lambda: reply(replica, "SET", "key", 1) == "OK", 10)
    time.sleep(1)
    try:
        end(subscriber("PING") == ["pong", ""], "the subscriber stayed")
    except ConnectionError:
        end(False, "the subscriber was closed")
