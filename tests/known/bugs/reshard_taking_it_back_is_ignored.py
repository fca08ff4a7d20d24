"""An operator starts `reshard --shards 2` on three shards, stops the command, and asks for three again while the first range is still being copied.
If that second command exits with 0, the cluster must end with three shards. The control asks only after the first range has moved."""

import os
import signal
import subprocess

from core_kit import copies, fill, key_in, slot_counts, timed
from kit import CONTROL, QUORATE, C, Fleet, end, until
from votes_kit import at, status

with Fleet(flags=("--maxmemory=600mb",)) as fleet:
    fleet.create(range(9000, 9009))
    first = status(9000)["shards"][2]["slots"][0][0]
    tag, c, value = key_in(first, first + 100), C(copies(9000)[2][0], 60), os.urandom(100_000)
    for i in range(30):
        assert set(c.pipeline([("SET", f"{{{tag}}}{i}:{j}", value) for j in range(50)])) == {"OK"}
    fill(9000, 3000, 10_000)
    shrink = subprocess.Popen(
        [QUORATE, "reshard", at(9000), "--shards", "2", "--yes"], stdout=subprocess.DEVNULL
    )
    assert until(lambda: status(9000)["reshard"], 20), "the resharding did not start"
    shrink.send_signal(signal.SIGTERM)
    shrink.wait()
    if CONTROL:
        assert until(lambda: slot_counts(9000)[2] < 5461, 60)
    code, said = timed(90, "reshard", at(9000), "--shards", 3, "--yes")
    print(said)
    running = status(9000)["reshard"]
    assert until(lambda: status(9000)["reshard"] is None, 60)
    after = slot_counts(9000)
end(
    code != 0 or len(after) == 3,
    f"`reshard --shards 3` exited with {code} and said {said.splitlines()[-1]!r}; still running then: {running}; the cluster ended with {len(after)} shards",
)
