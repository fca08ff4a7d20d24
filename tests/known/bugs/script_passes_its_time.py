"""A script loops over one costly operation on a string of 30 MB. `script-time` is 1 s, so another client must be answered within 4 s.
SCRIPT replaces the loop. The control's string has 30 KB."""

import os
import time

from kit import CONTROL, C, cluster, end, owner

SCRIPT = os.environ.get(
    "SCRIPT",
    "local s = redis.call('GET', KEYS[1]) while true do local _ = s < s or s < s or s < s or s < s end",
)
with cluster(shards=1) as (root, nodes):
    port = owner(nodes, "k")[0]["port"]
    c, other = C(port, 80), C(port, 80)
    c("SETRANGE", "k", 30_000 if CONTROL else 30_000_000, "x")
    time.sleep(1)
    c.send(["EVAL", SCRIPT, 1, "k"])
    time.sleep(0.1)
    began = time.time()
    got = other("GET", "other")
    waited = time.time() - began
    end(
        waited < 4,
        f"another client's GET waited {waited:.1f} s for {got!r}; the script got {str(c.read())[:70]}",
    )
