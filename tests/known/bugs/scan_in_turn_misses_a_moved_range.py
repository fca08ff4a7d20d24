"""A direct client that scans each primary over a new connection must not miss a range that has moved since it read the map.

With --control no slots move.
"""

import time

from kit import CONTROL, C, Error, cluster, end, gw, tool

KEYS = 2000
with cluster() as (root, nodes):
    with gw(nodes) as gateway:
        assert C(gateway.port).pipeline([("SET", f"k{i}", i) for i in range(KEYS)]) == ["OK"] * KEYS
    assert tool("reshard", "127.0.0.1:9000", "--shards", 2, "--yes")[0] == 0
    time.sleep(3)
    primaries = {entry[2][1] for entry in C(9000)("CLUSTER", "SLOTS")}
    if not CONTROL:
        assert tool("reshard", "127.0.0.1:9000", "--shards", 3, "--yes")[0] == 0
        time.sleep(3)
    found = set()
    for port in primaries:
        link, cursor = C(port), None
        while cursor != "0":
            reply = link("SCAN", cursor or 0, "COUNT", 1000)
            if isinstance(reply, Error):
                end(True, reply)
            cursor = reply[0]
            found.update(reply[1])
    end(len(found) == KEYS, f"the scan ended normally with {len(found)} of {KEYS} keys")
