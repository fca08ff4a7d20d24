"""Each sync takes 2.5 s at one replica, and at so many voters that every majority needs one of them. The primary is killed.
Right: a replica is promoted within 10 s. In the control no disk is slow."""

import time

from core_kit import copies, port_of
from kit import CONTROL, Fleet, ask, end, status, until
from storage_kit import start_with_slow_syncs

with Fleet() as fleet:
    ports = range(9000, 9009)
    switches = start_with_slow_syncs(fleet, ports, seconds=2.5)
    fleet.create([], "--replicas", 2, *(f"127.0.0.1:{p}" for p in ports))
    primary, first, second = copies(9000)[0]
    seen = status(primary)
    voters = [port_of(n) for n in seen["nodes"] if n["id"] in seen["roll"]["seats"]]
    fast = sorted(set(voters) - {primary, second}, key=lambda p: p != first)[: len(voters) // 2]
    for p in [] if CONTROL else {second, *voters} - {primary, *fast}:
        switches[p].touch()
    time.sleep(3)  # The ballot's syncs then queue behind others.
    fleet.kill([primary])
    killed = time.time()
    assert until(lambda: any(ask(p, "ROLE")[0] == "master" for p in (first, second)), 90)
    took = time.time() - killed
end(took <= 10, f"a replica was promoted after {took:.1f} s")
