"""A new gateway starts while one node is still of 0.3.0. That node is upgraded, and protocol level 4 begins. The shard fills up, and refuses a
repeated transaction of a ONCE and a SET. It has run before, so the reply must be INDOUBT, and not one that says that it never ran (C2, C13).
With --control the gateway starts after the upgrade."""

import time

from kit import CONTROL, QUORATE, RELEASE_0_3_0, C, Fleet, children, end, reply, shards, status, until

ports = [9000, 9001, 9002]
with Fleet() as f, children() as spawn:
    f.binary = dict.fromkeys(ports, RELEASE_0_3_0)
    f.create(ports)
    f.upgrade(ports[:2])
    reply(9000, "CLUSTER", "FAILOVER")
    assert until(lambda: shards()[0, 16383][0] == 9000, 10)

    def gateway():
        spawn([QUORATE, "gateway", "--port", "8990", "--join", "127.0.0.1:9000"])
        assert until(lambda: reply(8990, "SET", "{a}k", 1) == "OK", 10)

    CONTROL or gateway()
    f.upgrade(ports[2:])
    assert until(lambda: status(9000)["protocol_level"] == 4, 20)
    CONTROL and gateway()
    time.sleep(10)
    charge = [("MULTI",), ("ONCE", "{a}token", 600000, "INCR", "{a}n"), ("SET", "{a}k", 2), ("EXEC",)]
    assert C(8990).pipeline(charge)[-1] == [1, "OK"]
    for i in range(30):
        reply(9000, "SETRANGE", f"ballast{i}", 10 << 20, "x")
    got = C(8990).pipeline(charge)[-1]
    assert "OOM" in got
end(got.startswith("INDOUBT"), f"10 s after level 4 began, the repeat got {got!r}")
