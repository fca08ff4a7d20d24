"""A script seeds math.random with a rider's number, and so puts each of 200 riders in one of 100 groups.

The control takes the group from redis.sha1hex. Right: each rider gets the group that Valkey gives.
"""

from kit import CONTROL, C, cluster, end, owner
from outside_kit import valkey

SCRIPT = (
    "return tonumber(redis.sha1hex(ARGV[1]):sub(1, 6), 16) % 100"
    if CONTROL
    else "math.randomseed(tonumber(ARGV[1])) return math.random(100)"
)
calls = [("EVAL", SCRIPT, 1, "k", rider) for rider in range(1000, 1200)]
with cluster(shards=1) as (root, nodes), valkey() as peer:
    theirs, ours = peer.pipeline(calls), C(owner(nodes, "k")[0]["port"]).pipeline(calls)
assert all(isinstance(group, int) for group in theirs + ours)
differ = sum(a != b for a, b in zip(theirs, ours))
end(differ == 0, f"{differ} of 200 riders get another group: Valkey {theirs[:4]}, Quorate {ours[:4]}")
