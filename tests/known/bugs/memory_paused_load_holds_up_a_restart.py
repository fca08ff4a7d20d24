"""After a power cut, one node of a shard of 150 MB starts in a container of 128 MiB, and pauses its load.
Right outcome: the two other copies serve, since that node's log has nothing more. The control gives it 512 MiB."""

from kit import CONTROL, C, Fleet, ask, end, tool, until
from overload_kit import containers

PORTS = [9000, 9001, 9002]
with Fleet(flags=["--restart-wait=1000"]) as fleet:
    fleet.start(PORTS)
    assert tool("create", *(f"127.0.0.1:{port}" for port in PORTS))[0] == 0
    c = C(C(9000)("CLUSTER", "SLOTS")[0][2][1], 60)
    for number in range(1500):
        assert until(lambda key=number: c("SET", key, "v" * 100_000) == "OK", 20)
    assert until(lambda: len(c("CLUSTER", "SLOTS")[0]) == 5, 30)
    fleet.kill(PORTS, power=True)
    fleet.start(PORTS[:2])
    containers(512 if CONTROL else 128)
    fleet.start(PORTS[2:])
    back = until(lambda: any(ask(port, "EXISTS", 0) == 1 for port in PORTS), 15)
    end(back, "the shard serves" if back else "the shard waits for the node that cannot load")
