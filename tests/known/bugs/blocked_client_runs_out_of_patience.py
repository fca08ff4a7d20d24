"""Workers wait in BLPOP through a gateway while planned reshardings follow one another. None may get an error.
--control leaves 2.5 s between reshardings."""

import time

from kit import CONTROL, C, cluster, end, gw, tool

with cluster(shards=3) as (root, nodes), gw(nodes) as g:
    workers, began = [C(g.port) for _ in range(20)], time.time()
    for i, c in enumerate(workers):
        c.send(("BLPOP", f"jobs{i}", 0))
    while time.time() < began + 25:
        for shards in 2, 3:
            assert tool("reshard", "127.0.0.1:9000", "--shards", shards, "--yes")[0] == 0
            time.sleep(2.5 if CONTROL else 0)
            if errors := [c.read() for c in workers if c.ready(0)]:
                end(
                    False,
                    f"after {time.time() - began:.1f} s, {len(errors)} of 20 workers got an error, such as {errors[0]!r}",
                )
    end(True, "all workers still wait")
