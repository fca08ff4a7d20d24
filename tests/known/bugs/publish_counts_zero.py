"""One subscriber on one gateway, and PUBLISH through five others, on 20 channels with no hash tag. A message that is delivered must be counted.
The control's channels have hash tags."""

import contextlib
import time

from kit import CONTROL, C, cluster, end, gw

with cluster(shards=5) as (root, nodes), contextlib.ExitStack() as stack:
    first, *others = [stack.enter_context(gw(nodes, 8990 + i)) for i in range(6)]
    counts = []
    for i in range(20):
        channel = f"{{c{i}}}" if CONTROL else f"c{i}"
        sub = C(first.port)
        sub("SUBSCRIBE", channel)
        time.sleep(0.1)
        for g in others:
            counts.append(C(g.port)("PUBLISH", channel, "x"))
            assert sub.read()[2] == "x"
    end(
        set(counts) == {1},
        f"100 messages were each delivered to one subscriber; PUBLISH counted { {n: counts.count(n) for n in set(counts)} }",
    )
