"""A spare is cut off from the other nodes, and the cluster shrinks to two shards. `reshard --shards 3` is then sent to that spare, which knows that it is isolated.
The command must fail, or leave three shards. The control has no cut."""

from core_kit import port_of, slot_counts, timed
from kit import CONTROL, Fleet, cut, end, until
from votes_kit import at, status

PORTS = range(9000, 9010)
with Fleet() as fleet:
    fleet.create(PORTS, "--replicas", 2, "--shards", 3)
    away = next(port_of(n) for n in status(9000)["nodes"] if n["role"] == "spare")
    rest = [p for p in PORTS if p != away]
    if not CONTROL:
        cut([away], rest)
        assert until(lambda: any(p["kind"] == "isolated" for p in status(away)["problems"]), 20)
    assert timed(40, "reshard", at(rest[0]), "--shards", 2, "--yes")[0] == 0
    code, said = timed(70, "reshard", at(away), "--shards", 3, "--yes")
    shards = len(slot_counts(rest[0]))
end(
    code != 0 or shards == 3,
    f"`reshard --shards 3` exited with {code} and said {said.splitlines()[-1:]}; the cluster has {shards} shards",
)
