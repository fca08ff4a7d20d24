"""Three shards of two copies grow to four. The new shard's replica dies just after the first range has arrived, and there is no spare.
Slots that have two copies must not be moved to a shard that has one, but only a shard with no slots waits. In the control no node dies."""

import subprocess

from core_kit import copies, fill, slot_counts
from kit import CONTROL, QUORATE, Fleet, end, until
from votes_kit import at

with Fleet() as fleet:
    fleet.create(range(9000, 9008), "--replicas", 1, "--shards", 3)
    fill(9000, 20000, 3000)
    asked = copies(9000)[0][0]
    run = subprocess.Popen(
        [QUORATE, "reshard", at(asked), "--shards", "4", "--yes"], stdout=subprocess.DEVNULL
    )
    assert until(lambda: slot_counts(asked).get(3), 30)
    if not CONTROL:
        fleet.kill(copies(asked)[3][1:])
        assert until(lambda: len(copies(asked)[3]) == 1, 20)
    before = slot_counts(asked)[3]
    until(lambda: run.poll() is not None, 25)
    code, after, held = run.poll(), slot_counts(asked)[3], len(copies(asked)[3])
    run.kill()
end(
    held == 2 or after - before <= 1024,
    f"reshard exited with {code}; the new shard has {held} copies, and went from {before} to {after} slots meanwhile",
)
