"""CONFIG SET notify-keyspace-events goes through a gateway. One node restarts and becomes primary. Every expiry must still be announced, unless the
CONFIG SET was refused. The control uses `quorate set`."""

import os
import signal
import time

from kit import CONTROL, C, Error, children, cluster, command_of, end, gw, owner, tool, until


def hand_over(nodes, key, heir):
    assert until(lambda: C(heir["port"])("CLUSTER", "FAILOVER") and owner([heir, *nodes], key)[0] is heir, 15)


with cluster() as (root, nodes), gw(nodes) as g, children() as spawn:
    c = C(g.port)
    said = (
        tool("set", "127.0.0.1:9000", "notify-keyspace-events", "Ex")[1]
        if CONTROL
        else c("CONFIG", "SET", "notify-keyspace-events", "Ex")
    )
    if isinstance(said, Error):
        end(True, f"refused: {said}")
    p, (x, y) = owner(nodes, "k")
    argv = command_of(x)
    os.kill(x["pid"], signal.SIGTERM)
    time.sleep(2)
    spawn(argv)
    tool("wait", f"127.0.0.1:{x['port']}", timeout=30)
    hand_over(nodes, "k", x)
    sub = C(g.port)
    sub("SUBSCRIBE", "__keyevent@0__:expired")
    time.sleep(1)
    heard = set()
    c.pipeline([["SET", f"hold{i}", 1, "PX", 100] for i in range(1000)])
    while sub.ready(2):
        heard.add(sub.read()[2])
    end(
        len(heard) == 1000,
        f"{1000 - len(heard)} of 1000 expiry events missed; CONFIG GET gives {c('CONFIG', 'GET', 'notify-keyspace-events')}",
    )
