"""A script reads a list of 20,000 JSON records of 265 bytes, which differ only in a trip's number.

In the control each record also begins with a random token. Right: the script gives their count, as Valkey does in milliseconds.
"""

import json
import os
import time

from kit import CONTROL, C, cluster, end, owner
from outside_kit import valkey

SCRIPT = "return #redis.call('LRANGE', KEYS[1], 0, -1)"


def record(number):
    return json.dumps(
        {
            "token": os.urandom(32).hex() if CONTROL else "0" * 64,
            "kind": "fare-hold",
            "currency": "EUR",
            "amount": 2500,
            "state": "authorised",
            "city": "lisbon",
            "product": "standard",
            "provider": "card",
            "schema": "holds/v3",
            "trip": 1000000 + number,
            "ok": 1,
        }
    )


def run(client):
    for first in range(0, 20000, 1000):
        assert client("RPUSH", "holds", *map(record, range(first, first + 1000))) == first + 1000
    began = time.time()
    return client("EVAL", SCRIPT, 1, "holds"), round((time.time() - began) * 1000)


with cluster(shards=1) as (root, nodes), valkey() as peer:
    theirs, ours = run(peer), run(C(owner(nodes, "holds")[0]["port"], 60))
assert theirs[0] == 20000
end(
    ours[0] == 20000,
    f"records of {len(record(0))} bytes: Valkey gave {theirs[0]} in {theirs[1]} ms, and Quorate {ours[0]!r} in {ours[1]} ms",
)
