"""A user who may only read must not be able to shut other users out of a gateway. With --control it opens no connection."""

import contextlib

from kit import CONTROL, C, ask, cluster, end, gw

with cluster(shards=1, replicas=0) as (root, nodes), gw(nodes, 8990, "--maxclients", "50") as gateway:
    assert ask(9000, "ACL", "SETUSER", "reader", "on", ">secret", "~*", "+get") == "OK"
    assert ask(9000, "ACL", "SETUSER", "trips", "on", ">secret", "~*", "+@read", "+@write") == "OK"
    held = []
    for _ in range(0 if CONTROL else 100):
        with contextlib.suppress(OSError):
            held.append(C(gateway.port))
            held[-1].pipeline([("AUTH", "reader", "secret"), ("GET", "k")])
    try:
        replies = C(gateway.port).pipeline([("AUTH", "trips", "secret"), ("SET", "k", 1)])
    except OSError as error:
        replies = error
    end(replies == ["OK", "OK"], f"another user gets {replies}")
