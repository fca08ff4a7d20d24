"""A gateway that stops on SIGTERM must deliver the replies of the writes that it ran.

A client pipelines 200 pairs of GET (2 KB) and INCR, and is then busy for 2 s, well within --hold-time. The gateway gets SIGTERM
meanwhile. The client then sends its next request and reads. Right: it gets a reply for each INCR that ran, so that sending
the unanswered ones again, as ioredis does, counts nothing twice. With --control the gateway gets no signal.
"""

import time

from kit import CONTROL, C, ask, cluster, end, gw, until

PAIRS = 200
with cluster(shards=1) as (root, nodes), gw(nodes) as g:
    c = C(g.port)
    assert c("SET", "route", "x" * 2000) == "OK"
    c.send(*[("GET", "route"), ("INCR", "charges")] * PAIRS)
    assert until(lambda: ask(nodes[0]["port"], "GET", "charges") == str(PAIRS), 5)
    time.sleep(0.2)
    if not CONTROL:
        g.terminate()
    time.sleep(2)
    answered, ending = 0, "all were read"
    try:
        c.send(("PING",))
        for _ in range(2 * PAIRS):
            answered += isinstance(c.read(), int)
    except OSError as error:
        ending = repr(error)
    end(answered == PAIRS, f"{PAIRS} increments ran, and {answered} were answered: {ending}")
