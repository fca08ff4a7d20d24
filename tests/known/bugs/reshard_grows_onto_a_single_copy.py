"""Three shards of two copies grow to four, and one of the two spares dies as the command starts.
Slots that have two copies must not be moved to a shard that has one. The control kills no spare."""

from core_kit import copies, fill, port_of, slot_counts, timed
from kit import CONTROL, Fleet, end
from votes_kit import at, status

with Fleet() as fleet:
    fleet.create(range(9000, 9008), "--replicas", 1, "--shards", 3)
    fill(9000, 400, 100)
    spare = next(port_of(n) for n in status(9000)["nodes"] if n["role"] == "spare")
    asked = copies(9000)[0][0]
    if not CONTROL:
        fleet.kill([spare])
    code, said = timed(30, "reshard", at(asked), "--shards", 4, "--yes")
    print(said)
    counts = slot_counts(asked)
    alone = sum(counts[shard] for shard, ports in copies(asked).items() if len(ports) < 2)
end(alone == 0, f"reshard exited with {code}; {alone} slots that had two copies now have one")
