"""Three shards hold about 70% of `maxmemory` each, so `reshard --shards 1` is refused. The same command runs while the nodes of shard 0 load their data after a restart.
It must still refuse the plan, and no shard may pass 95% of `maxmemory`. The control runs it once that shard is back."""

import json

from core_kit import copies, fill, port_of, timed
from kit import CONTROL, C, Fleet, end, reply, tool, until
from votes_kit import at, status

with Fleet() as fleet:
    fleet.create(range(9000, 9006), "--replicas", 1)
    fill(9000, 43000, 10_000)
    target, other = copies(9000)[0], copies(9000)[1][0]
    code, said = timed(30, "reshard", at(other), "--shards", 1, "--yes")
    assert code == 1 and "does not fit" in said, said
    fleet.kill(target)
    fleet.start(target)
    assert until(
        lambda: any(n["phase"] == "loading" and port_of(n) == target[0] for n in status(other)["nodes"]), 20
    ), "no loading was seen"
    if CONTROL:
        assert tool("wait", at(target[0]), "--timeout", 60)[0] == 0
    code, said = timed(60, "reshard", at(other), "--shards", 1, "--yes")
    print(said)
    assert tool("wait", at(target[0]), "--timeout", 60)[0] == 0
    sizes = [json.loads(C(ports[0])("QUORATE", "SIZES")) for ports in copies(other).values()]
    fullest = max(sum(s[2] for s in each["slots"]) / each["maxmemory"] for each in sizes)
    refused = sum(str(reply(other, "SET", f"new{i}", 1)).startswith("OOM") for i in range(100))
end(
    fullest <= 0.95,
    f"reshard exited with {code}; the fullest of {len(sizes)} shards holds {fullest:.0%} of maxmemory, and {refused} of 100 writes get OOM",
)
