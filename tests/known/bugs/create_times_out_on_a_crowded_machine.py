"""200 new nodes with no clients share one core. Right: `quorate create` succeeds, and a node answers each PING within 10 s meanwhile.
The control has 30 nodes. This script itself runs on the other cores, so it needs two or more."""

import os
import subprocess
import time

from kit import CONTROL, QUORATE, C, Fleet, ask, end, until
from votes_kit import at

core, *others = sorted(os.sched_getaffinity(0))
ports = range(9000, 9030 if CONTROL else 9200)
with Fleet() as fleet:
    os.sched_setaffinity(0, [core])
    fleet.start(ports)
    os.sched_setaffinity(0, others)
    assert all(until(lambda: ask(p, "PING"), 60) for p in ports)
    c, longest, started = C(ports[-1], 10), 0, time.time()
    create = subprocess.Popen(
        [QUORATE, "create", "--replicas", "2", *map(at, ports)], stdout=subprocess.DEVNULL
    )
    while create.poll() is None and longest < 10:
        asked = time.time()
        until(lambda: c("PING"), 10)
        longest = max(longest, time.time() - asked)
        time.sleep(0.1)
    code, took = create.poll(), time.time() - started
    create.kill()
end(
    code == 0 and longest < 10,
    f"create exited with {code} after {took:.0f} s, and a PING waited {longest:.1f} s",
)
