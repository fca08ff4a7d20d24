"""A shard is at `maxmemory`. SET, GET and DEL for one slot are pipelined at the node, as a shared connection does. The manual says that reads and
deletions go on. The control sends them one by one."""

import time

from kit import CONTROL, C, Error, cluster, end, owner

with cluster(shards=1, settings=["maxmemory=16mb"]) as (root, nodes):
    c = C(owner(nodes, "k")[0]["port"])
    c("SET", "{t}k", "v")
    assert any(isinstance(c("SET", f"fill{i}", "x" * 100000), Error) for i in range(1000))
    time.sleep(0.2)
    commands = [["SET", "{t}new", "x" * 1000], ["GET", "{t}k"], ["DEL", "{t}k"]]
    got = [c(*words) for words in commands] if CONTROL else c.pipeline(commands)
    end(got[1:] == ["v", 1], f"SET, GET, DEL: {[str(r)[:30] for r in got]}")
