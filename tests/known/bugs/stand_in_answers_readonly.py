"""A shard is down. A READONLY client has the map. Then the stand-in's own shard is handed over. --control sends no READONLY."""

import signal
import time

from kit import CONTROL, C, Error, ask, cluster, end, signal_all, until

with cluster() as (root, nodes):
    time.sleep(3)
    for i in range(300):
        ask(nodes[0]["port"], "SET", f"k{i}", 1)
    ranges = C(nodes[0]["port"])("CLUSTER", "SLOTS")
    dead = [x[1] for x in ranges[-1][2:]]
    live = [n for n in nodes if n["port"] not in dead]
    ports = [n["port"] for n in nodes]
    signal_all([n for n in nodes if n["port"] in dead], signal.SIGKILL)
    assert until(lambda: C(live[0]["port"])("CLUSTER", "SLOTS")[-1][2][1] not in ports, 10)
    time.sleep(1)
    ranges = C(live[0]["port"])("CLUSTER", "SLOTS")
    stand = ranges[-1][2]
    own = next(r for r in ranges if r[2][2] == stand[2])
    assert C(own[3][1])("CLUSTER", "FAILOVER") == "OK"
    time.sleep(2)
    keys, errors = set(), []
    for r in ranges:
        c = C(r[2][1])
        if not CONTROL:
            c("READONLY")
        got = c("SCAN", 0, "COUNT", 1000)
        errors.append(got) if isinstance(got, Error) else keys.update(got[1])
    end(errors or len(keys) == 300, f"{len(keys)} of 300 keys; errors: {errors}")
