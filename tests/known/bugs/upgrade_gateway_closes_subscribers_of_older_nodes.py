"""A gateway is in front of a cluster of 0.2.1, whose nodes are stopped with SIGTERM and started again, one at a time.
Right: the gateway's subscriber stays open. In the control the cluster runs this release."""

import signal

import kit
from tools_kit import must

NODES = [9000, 9001, 9002]
with kit.Fleet() as fleet:
    fleet.binary = {} if kit.CONTROL else dict.fromkeys(NODES, kit.EARLIER)
    fleet.create(NODES)
    with kit.gw([{"port": port} for port in NODES]) as gateway:
        subscriber = kit.C(gateway.port)
        assert subscriber("SUBSCRIBE", "fares") == ["subscribe", "fares", 1]
        for port in NODES:
            fleet.kill([port], signal.SIGTERM)
            fleet.start([port])
            must("wait", f"127.0.0.1:{port}")
            if closed := subscriber.ready(1):
                assert not subscriber.f.peek(1)
                break
kit.end(not closed, f"the subscriber was closed: {closed}")
