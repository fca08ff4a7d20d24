"""A direct client's scan of every primary must not silently miss keys while slots move.

Each scan reads CLUSTER SLOTS, scans all of its primaries side by side as redis-py's scan_iter does, and reads CLUSTER SLOTS again.
Only scans with no error, and with the same map before and after, are judged. Nobody writes. With --control no slots move.
"""

import collections
import tempfile
import time

from kit import CONTROL, C, Error, children, cluster, end, gw

KEYS = 2000
with (
    tempfile.TemporaryDirectory(dir="/dev/shm") as rings,
    cluster(shards=3, settings=[f"ring-folder={rings}"]) as (root, nodes),
    children() as spawn,
):
    with gw(nodes) as gateway:
        assert C(gateway.port).pipeline([("SET", f"k{i}", i) for i in range(KEYS)]) == ["OK"] * KEYS
    links = {n["port"]: C(n["port"]) for n in nodes}

    def read_map():
        return [(r[0], r[1], r[2][1]) for r in links[9000]("CLUSTER", "SLOTS")]

    def scan():
        before, found = read_map(), set()
        cursors = {port: "0" for _, _, port in before}
        while cursors:
            for port in list(cursors):
                reply = links[port]("SCAN", cursors.pop(port), "COUNT", 1000)
                if isinstance(reply, Error):
                    return "refused"
                found.update(reply[1])
                if reply[0] != "0":
                    cursors[port] = reply[0]
        return (
            "whole"
            if len(found) == KEYS
            else "short, but the map changed"
            if read_map() != before
            else len(found)
        )

    outcomes = collections.Counter()
    for shards in (2, 3) * 15:
        if any(isinstance(o, int) for o in outcomes):
            break
        reshard = spawn(
            ["quorate", "reshard", "127.0.0.1:9000", "--shards", str(3 if CONTROL else shards), "--yes"]
        )
        limit = time.time() + 15
        while reshard.poll() is None and time.time() < limit:
            outcomes[scan()] += 1
        time.sleep(0.5)
    short = {n: times for n, times in outcomes.items() if isinstance(n, int)}
    print({k: v for k, v in outcomes.items() if k not in short})
    end(
        not short,
        f"{sum(short.values())} scans ended normally and short, with an unchanged map. Keys found of {KEYS}: {sorted(short)}",
    )
