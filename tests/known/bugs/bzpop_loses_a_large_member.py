"""BZPOPMIN and BZPOPMAX remove a member whose reply is over the limit, and answer with an error, so that nobody ever gets it.

A job of 200 KB is queued, and then `max-request-size` is lowered to 64kb. The control uses ZPOPMIN and ZPOPMAX.
Right: the command takes nothing, as docs/limits.md says.
"""

from kit import CONTROL, C, Error, cluster, end, owner, tool

with cluster(shards=1) as (root, nodes):
    c, lost = C(owner(nodes, "jobs")[0]["port"]), []
    assert c("ZADD", "jobs", 1, "a" * 200_000, 2, "b" * 200_000) == 2
    assert tool("set", "127.0.0.1:9000", "max-request-size", "64kb")[0] == 0
    for pop in (
        [("ZPOPMIN", "jobs"), ("ZPOPMAX", "jobs")]
        if CONTROL
        else [("BZPOPMIN", "jobs", 1), ("BZPOPMAX", "jobs", 1)]
    ):
        before, reply = c("ZCARD", "jobs"), c(*pop)
        print(pop[0], str(reply)[:100])
        if isinstance(reply, Error) and c("ZCARD", "jobs") < before:
            lost.append(pop[0])
    end(not lost, f"{c('ZCARD', 'jobs')} of 2 jobs are left, and none was delivered; lost by {lost}")
