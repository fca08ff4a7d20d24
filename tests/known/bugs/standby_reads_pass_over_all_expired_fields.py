"""A source dies, and 500,000 fields of a hash then expire at its standby. A client sends HRANDFIELD there again and again.
Right: the later calls are about as quick as HGET. In the control the fields do not expire."""

import time

import kit
from standby_kit import EAST, WEST, kill, pair


def quickest(*words):
    times = []
    for _ in range(10):
        began = time.time()
        reply = reader(*words)
        times.append(1000 * (time.time() - began))
        assert reply and not isinstance(reply, kit.Error), reply
    return min(times)


with pair(replicas=0) as (_, east, _, west):
    writer = kit.C(EAST, 60)
    assert writer("HSET", "seen", "lasting", 1) == 1
    life = 3600 if kit.CONTROL else 12
    batches = [[word for j in range(10000) for word in (f"{i}-{j}", 1)] for i in range(50)]
    assert set(writer.pipeline([("HSETEX", "seen", "EX", life, "FIELDS", 10000, *b) for b in batches])) == {1}
    due = time.time() + 13
    assert writer("WAITSTANDBY", 30000) == 1
    kill(east)
    time.sleep(max(0, due - time.time()))
    reader = kit.C(WEST, 60)
    reader("STALEREADS")
    plain, random = quickest("HGET", "seen", "lasting"), quickest("HRANDFIELD", "seen")
kit.end(random < plain + 2, f"the quickest of ten calls: HGET {plain:.1f} ms, HRANDFIELD {random:.1f} ms")
