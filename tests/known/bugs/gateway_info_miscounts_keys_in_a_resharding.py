"""A cluster holds a fixed set of keys, and grows from two shards to three and shrinks again, while a gateway is asked for INFO KEYSPACE.
Right outcome: every count that names no silent shard is exact, as DBSIZE is. In the control no slot moves."""

import re
import subprocess

from detour_kit import Gateways
from kit import CONTROL, QUORATE, C, Error, Fleet, end

KEYS = 60000
with Fleet() as fleet, Gateways(fleet.root) as gateways:
    fleet.create(range(9000, 9009), "--replicas", 2, "--shards", 2)
    gateways.start()
    c, counts = C(8990), []
    for first in range(0, KEYS, 1000):
        assert set(c.pipeline([("SET", i, "x" * 100) for i in range(first, first + 1000)])) == {"OK"}
    for count in (3, 2):
        command = (
            ["sleep", "3"]
            if CONTROL
            else [QUORATE, "reshard", "127.0.0.1:9000", "--shards", str(count), "--yes"]
        )
        mover = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        while mover.poll() is None:
            text = c("INFO", "KEYSPACE")
            if not isinstance(text, Error) and "silent_shards" not in text:
                counts.append(int(re.search(r"keys=(\d+)", text)[1]))
        assert mover.returncode == 0
    assert c("DBSIZE") == KEYS
    wrong = [n for n in counts if n != KEYS]
    end(
        not wrong,
        f"{len(wrong)} of {len(counts)} counts were wrong. They ran from {min(counts)} to {max(counts)}, for {KEYS} keys",
    )
