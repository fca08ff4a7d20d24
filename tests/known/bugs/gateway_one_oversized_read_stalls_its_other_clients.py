"""Nodes have containers of 512 MiB and default settings. A string has grown to 90 MB by APPEND, and one client of a gateway sends one GET for it.
Right outcome: that client gets the value or the error for a long reply, and the gateway's other clients go on. The control asks for STRLEN."""

import threading
import time

from kit import CONTROL, C, Error, cluster, end, gw
from overload_kit import MB, containers

containers(512)
with cluster(shards=1) as (root, nodes), gw(nodes) as g:
    reader, other = C(g.port, 60), C(g.port, 60)
    for i in range(90):
        assert reader("APPEND", "trace", "x" * MB) == (i + 1) * MB
    assert other("INCR", "rides") == 1
    reader.send(("STRLEN" if CONTROL else "GET", "trace"))
    got = []
    waiting = threading.Thread(target=lambda: got.append(reader.read()))
    waiting.start()
    longest, errors, limit = 0, [], time.time() + 3
    while time.time() < limit or waiting.is_alive():
        began = time.time()
        if isinstance(reply := other("INCR", "rides"), Error):
            errors.append(reply)
        longest = max(longest, time.time() - began)
    end(
        longest < 3 and not errors,
        f"another client's INCR waited {longest:.1f} s, with errors {errors[:1]}; the reader got {str(got)[:100]}",
    )
