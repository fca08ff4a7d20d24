"""A user who may only read must not be able to shut other users out of a node. With --control it opens no connection."""

import contextlib

from kit import CONTROL, C, cluster, end

with cluster(shards=1, replicas=0, settings=["maxclients=50"]) as (root, nodes):
    admin = C(9000)
    assert admin("ACL", "SETUSER", "reader", "on", ">secret", "~*", "+get") == "OK"
    assert admin("ACL", "SETUSER", "trips", "on", ">secret", "~*", "+@read", "+@write") == "OK"
    held = []
    for _ in range(0 if CONTROL else 100):
        with contextlib.suppress(OSError):
            held.append(C(9000))
            held[-1].pipeline([("AUTH", "reader", "secret"), ("GET", "k")])
    try:
        replies = C(9000).pipeline([("AUTH", "trips", "secret"), ("SET", "k", 1)])
    except OSError as error:
        replies = error
    end(replies == ["OK", "OK"], f"another user gets {replies}")
