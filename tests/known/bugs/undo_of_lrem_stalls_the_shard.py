"""A script that is stopped at its limit of 1 s must not hold its shard for many times that while it is undone.

A list has 8 million elements. A script removes every other one with LREM, which takes half a second, and then
runs into its time limit. The shard must answer again within 8 s. With --control it trims the list instead.
It needs about 2 GB of memory.
"""

import time

from kit import CONTROL, C, cluster, end, owner

DONE = "done-" * 8
FILL = (
    "local t = {} for j = 1, 500 do t[#t + 1] = ARGV[1] t[#t + 1] = 'a-job-with-a-name-of-some-length-' .. j end "
    "for i = 1, 100 do redis.call('RPUSH', KEYS[1], unpack(t)) end"
)
CHANGE = "redis.call('LTRIM', KEYS[1], 4000000, -1)" if CONTROL else "redis.call('LREM', KEYS[1], 0, ARGV[1])"

with cluster(shards=1, settings=["maxmemory=1gb"]) as (root, nodes):
    c = C(owner(nodes, "jobs")[0]["port"], 100)
    for _ in range(80):
        assert c("EVAL", FILL, 1, "jobs", DONE) is None
    began = time.time()
    reply = c("EVAL", CHANGE + " while true do end", 1, "jobs", DONE)
    took = time.time() - began
    end(took < 8, f"The shard answered nothing for {took:.1f} s, and then: {reply}")
