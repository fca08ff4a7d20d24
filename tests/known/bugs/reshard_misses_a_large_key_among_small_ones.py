"""A queue's hash tag has 50,000 small keys and one large list. Its shard is emptied into two others, and the shard that gets the tag has no room for that list.
`reshard` must refuse the plan, so that no shard passes 95% of `maxmemory`. In the control the small keys are in the next slot that moves the same way."""

import json
import os

from core_kit import copies, key_in, timed
from kit import CONTROL, C, Fleet, end, reply
from votes_kit import at

SMALL = "for i = ARGV[1], ARGV[1] + 9999 do redis.call('SET', KEYS[1] .. i, i) end"


def put(port, tag, megabytes):
    c, value = C(port, 60), os.urandom(10_000)
    for i in range(megabytes):
        assert set(c.pipeline([("SET", f"{{{tag}}}{i}:{j}", value) for j in range(100)])) == {"OK"}


with Fleet(flags=("--maxmemory=100mb",)) as fleet:
    fleet.create(range(9000, 9006), "--replicas", 1)
    first, _, last = (ports[0] for ports in copies(9000).values())
    queue, beside, elsewhere = key_in(11000, 11100), key_in(11101, 11200), key_in(15000, 16000)
    put(first, key_in(0, 100), 70)
    put(last, elsewhere, 25)
    c = C(last, 60)
    for i in range(0, 50_000, 10_000):
        assert c("EVAL", SMALL, 1, f"{{{beside if CONTROL else queue}}}job:", i) is None
    for i in range(60):
        assert type(c("RPUSH", f"{{{queue}}}events", *[os.urandom(1000)] * 1000)) is int
    code, said = timed(90, "reshard", at(9000), "--shards", 2, "--yes")
    print(said)
    assert code == 0 or "does not fit" in said
    sizes = [json.loads(C(ports[0])("QUORATE", "SIZES")) for ports in copies(9000).values()]
    info = [
        dict(line.split(":", 1) for line in C(ports[0])("INFO", "memory").split() if ":" in line)
        for ports in copies(9000).values()
    ]
    fullest = int(info[0]["used_memory"]) / sizes[0]["maxmemory"]
    write = reply(9000, "SET", key_in(0, 100), 1)
end(
    fullest <= 0.95,
    f"reshard exited with {code}; shard 0 holds {fullest:.0%} of its maxmemory, and a write to one of its own slots gets {write[:30]!r}",
)
