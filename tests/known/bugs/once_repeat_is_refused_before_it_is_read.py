"""A ONCE that has run is repeated where the node does not read it: on a connection far beyond `maxclients`, and with
17 words before a login. Right: each gets INDOUBT or a closed connection. In the control, the node reads both."""

import time

from kit import CONTROL, C, Error, cluster, end

ONCE = ["ONCE", "{rider}token", 600_000, "HSET", "{rider}trip", *range(2 if CONTROL else 12)]


def repeat(connection):
    try:
        return connection(*ONCE)
    except OSError:
        return None


with cluster(shards=1, replicas=0, settings=["maxclients=20"]) as (_, nodes):
    port = nodes[0]["port"]
    first = C(port)
    assert not isinstance(first(*ONCE), Error)
    crowd = [C(port) for _ in range(25 if CONTROL else 200)]
    time.sleep(0.5)
    replies = {repeat(connection) for connection in crowd}
    for connection in crowd:
        connection.close()
    assert first("ACL", "SETUSER", "default", "resetpass", ">a-long-enough-password") == "OK"
    time.sleep(0.5)
    replies.add(repeat(C(port)))
    plain = sorted(each for each in replies if isinstance(each, Error) and not each.startswith("INDOUBT"))
    end(not plain, f"the plain refusals of a repeat: {plain}")
