"""Each sync takes 2.5 s at one replica, and at so many voters that every majority needs one of them. The primary is killed.
Right: a replica is promoted within 10 s. In the control no disk is slow."""

import time
from pathlib import Path

from core_kit import copies, port_of
from kit import CONTROL, Fleet, ask, end, status, until
from storage_kit import run

with Fleet() as fleet:
    library, ports = fleet.root / "slow_sync.so", range(9000, 9009)
    run("c++", "-shared", "-fPIC", "-o", library, Path(__file__).parents[3] / "bench/slow_sync.cpp")
    for p in ports:
        fleet.env = {
            "LD_PRELOAD": library,
            "SLOW_SYNC_US": "2500000",
            "SLOW_SYNC_IF": fleet.root / f"slow-{p}",
        }
        fleet.start([p])
    fleet.create([], "--replicas", 2, *(f"127.0.0.1:{p}" for p in ports))
    primary, first, second = copies(9000)[0]
    seen = status(primary)
    voters = [port_of(n) for n in seen["nodes"] if n["id"] in seen["roll"]["seats"]]
    fast = sorted(set(voters) - {primary, second}, key=lambda p: p != first)[: len(voters) // 2]
    for p in [] if CONTROL else {second, *voters} - {primary, *fast}:
        (fleet.root / f"slow-{p}").touch()
    time.sleep(3)  # The ballot's syncs then queue behind others.
    fleet.kill([primary])
    killed = time.time()
    assert until(lambda: any(ask(p, "ROLE")[0] == "master" for p in (first, second)), 90)
    took = time.time() - killed
end(took <= 10, f"a replica was promoted after {took:.1f} s")
