"""A source dies, and 500,000 fields of a hash then expire at its standby. Another 500,000 are due in an hour.
Right: HRANDFIELD and HLEN are about as quick as HGET. In the control the other fields have no deadline."""

import time

import kit
from regions_kit import kill, pair, served
from standby_kit import EAST, WEST


def quickest(*words):
    times = []
    for _ in range(3):
        began = time.time()
        reply = reader(*words)
        times.append(round(1000 * (time.time() - began), 1))
        if times[-1] > 2000:
            break
    print(words, min(times), "ms", "" if served(reply) else reply, flush=True)
    return min(times)


with pair(replicas=0, memory="600mb") as (east, west):
    writer = kit.C(EAST, 60)
    for name, life in [("late", [] if kit.CONTROL else ["EX", 3600]), ("early", ["EX", 8])]:
        for i in range(50):
            assert (
                writer(
                    "HSETEX",
                    "seen",
                    *life,
                    "FIELDS",
                    10000,
                    *[w for j in range(10000) for w in (f"{name}-{i}-{j}", 1)],
                )
                == 1
            )
    assert writer("WAITSTANDBY", 5000) == 1
    kill(east.nodes)
    time.sleep(8)
    reader = kit.C(WEST, 100)
    reader("STALEREADS")
    plain, *others = [
        quickest(name, "seen", *rest)
        for name, *rest in [
            ("HGET", "late-0-0"),
            ("HLEN",),
            ("HRANDFIELD",),
            ("HRANDFIELD", 5),
            ("HRANDFIELD", 200),
            ("HRANDFIELD", -200),
        ]
    ]
    kit.end(max(others) < plain + 2, f"HGET took {plain} ms, and the others {others}")
