"""Every node is stopped. After 11 s a client logs in at the gateway, with a login that the gateway has seen confirmed, and the nodes start 12 s later (WAIT).
A client that was logged in would be told to try again, and could. This one's later requests must work too. The control's stop lasts 3 s."""

import os
import time

from kit import CONTROL, C, cluster, end, gw, start_again, tool


def login(port, *words, timeout=15):
    """A connection that has sent AUTH. Its `auth` is the reply."""
    c = C(port, timeout)
    c.auth = c("AUTH", *words)
    return c


with cluster(shards=1, env={**os.environ, "QUORATE_PASSWORD": "admin-pw"}) as (root, nodes), gw(nodes) as g:
    assert login(g.port, "admin-pw")("SET", "k", "v") == "OK"
    env = {**os.environ, "QUORATE_PASSWORD": "admin-pw"}
    tool("down", "--dir", root / "cluster", env=env)
    time.sleep(1 if CONTROL else 11)
    wait = 2 if CONTROL else float(os.environ.get("WAIT", 12))
    c = C(g.port, 40)
    c.send(["AUTH", "admin-pw"])
    began = time.time()
    c.ready(wait)
    first = time.time() - began
    time.sleep(max(0, wait - first))
    start_again(root, env=env)
    got = [c.read()[:70]]
    time.sleep(2)
    try:
        got += [c("GET", "k")]
        got += [c("SET", "big", "x" * 100000)]
        got += [c("PING")]
    except OSError as e:
        got.append(str(e))
    end(got == ["OK", "v", "OK", "PONG"], f"AUTH (after {first:.1f} s), GET, a large SET, PING: {got}")
