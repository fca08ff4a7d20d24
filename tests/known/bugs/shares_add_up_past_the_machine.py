"""Three clusters with `maxmemory auto` run on one machine. Their nodes' limits must not add up to more than its memory, or status must warn.
Nothing is filled. The control runs one cluster."""

import contextlib
import os
import time

from kit import CONTROL, C, cluster, end, tool

with contextlib.ExitStack() as stack:
    nodes = [
        n
        for i in range(1 if CONTROL else 3)
        for n in stack.enter_context(cluster(shards=1, port=9000 + 10 * i))[1]
    ]
    time.sleep(3)
    limits = sum(int(C(n["port"])("CONFIG", "GET", "maxmemory")[1]) for n in nodes)
    machine = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE")
    code = tool("status", "--strict", "127.0.0.1:9000")[0]
    end(
        limits <= machine or code != 0,
        f"the limits add up to {limits / machine:.0%} of the machine; status --strict exits {code}",
    )
