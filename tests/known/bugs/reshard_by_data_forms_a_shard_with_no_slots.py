"""Two shards grow to four with `--by data`, and one hash tag holds two thirds of the data.
The other third must be shared out, so that no new shard stays empty. The control has no large tag."""

from core_kit import fill, slot_counts, timed
from kit import CONTROL, Fleet, ask, end
from votes_kit import at

with Fleet() as fleet:
    fleet.create(range(9000, 9008), "--replicas", 1, "--shards", 2)
    fill(9000, 10000, 1000)
    for i in range(0 if CONTROL else 44):
        assert ask(9000, "SET", f"{{jobs}}{i}", "x" * 500_000) == "OK"
    code, said = timed(60, "reshard", at(9000), "--shards", 4, "--by", "data", "--yes")
    assert code == 0, said
    print(said)
    print(timed(60, "reshard", at(9000), "--by", "data", "--yes")[1])
    counts = slot_counts(9000)
end(min(counts.values()) > 0, f"the shards' numbers of slots after two runs: {counts}")
