"""A batch that is sent whole and followed by a half-close, as nc -N and socat do, must run through a gateway as at a node.

No fault. The batch has half a second of work, and then a WATCH and a transaction. Right: the transaction runs.
With --control the client does not close its sending side.
"""

import socket

from kit import CONTROL, C, cluster, end, gw

WORK = ("EVAL", "local t = os.clock() while os.clock() - t < 0.05 do end return 1", 1, "{trip}a")
with cluster(shards=1) as (root, nodes), gw(nodes) as g:
    batch = [WORK] * 10 + [("WATCH", "{trip}a"), ("MULTI",), ("INCR", "{trip}n"), ("EXEC",)]
    c = C(g.port)
    c.send(*batch)
    if not CONTROL:
        c.s.shutdown(socket.SHUT_WR)
    replies = [c.read() for _ in batch][10:]
    end(replies == ["OK", "OK", "QUEUED", [1]], f"the transaction got {replies}")
