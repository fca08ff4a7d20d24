"""A key of 100,000 `a` and one `b` matches the pattern of `*`, 1,000 `a` and one `b`. KEYS, SCAN and PSUBSCRIBE must find it, or give an error.
The control's pattern has 3 `a`."""

from kit import CONTROL, C, Error, cluster, end, owner

with cluster(shards=1) as (root, nodes):
    port = owner(nodes, "k")[0]["port"]
    c, sub = C(port), C(port)
    key, pattern = "a" * 100000 + "b", "*" + "a" * (3 if CONTROL else 1000) + "b"
    c("SET", key, 1)
    refused = isinstance(sub("PSUBSCRIBE", pattern), Error)
    keys, scan, heard = (
        c("KEYS", pattern),
        c("SCAN", 0, "MATCH", pattern, "COUNT", 100000),
        c("PUBLISH", key, "x"),
    )
    found = [
        isinstance(keys, Error) or keys == [key],
        isinstance(scan, Error) or scan[1] == [key],
        refused or heard != 0,
    ]
    end(all(found), f"found, or refused, by KEYS, SCAN and PSUBSCRIBE: {found}")
