# MONITOR, and a gateway's count of keys

**Tools and operations:** Filter commands at the node, and count a gateway's keys without waiting.

## The problem

A new user had no way to see which client touches a key. An exporter that scraped a gateway saw no keys, since the gateway left
one primary's `db0` out of `INFO` rather than pass it off as the cluster's.

## MONITOR

The hook is where every handler starts, so it also sees the commands of scripts, of transactions and of replicas' clients. Unused, it is one
test of an empty vector. A watcher's lines take a subscriber's path, and so they have its bounds and its guard against a revoked login.

These choices were made by reading, and their rivals were not built.

| Question | Choice |
| --- | --- |
| Filter in the tool, or at the node? | At the node, as `MONITOR MATCH`. Two million commands a second are some 300 MB of lines, which would get one tool closed as slow |
| Hold a line until its write is safe? | No. Someone who debugs a failover wants to see the commands that were then undone |
| Whole values, as in Redis? | No. A binary value of 512 MB would make a line of 2 GB. The slow log's shortening is shared, with larger limits |
| Watch only the primaries? | No. The tool would miss a new primary's first commands |

`bench/monitor` gave these thousands of operations a second on 32 quiet cores. The programs ran alternately, and "before" has no history either.

| Program | Directly | Through a gateway |
| --- | --- | --- |
| Before | 500, 429, 339 | 292, 249, 232 |
| No watcher | 479, 427, 443 | 249, 242, 237 |
| A pattern that matches nothing | 465, 502, 417 | 248, 234, 248 |
| Every command | 223, 220, 205 | 140, 131, 116 |

The runs differ too much to show or rule out a cost of a few percent with no watcher. Each line costs a `getpeername` and a copy of its words. That path was left simple, since a pattern avoids it.

The first tool never ended behind `head`. A write to a line-buffered stream reports no error when its flush fails, so the tool now asks the stream.

## The count of keys

`DBSIZE`'s path is exact, but it waits for a shard that is down, and clients send `INFO` to learn whether they may start. So the gateway asks
each shard aside, as it does for `PUBLISH`'s count, and gives up after about 200 ms. A silent shard keeps its last count, or a failover would
look like a loss of keys. A plain `INFO` reuses counts for a second, or each new connection of such a client would cost 180 requests at 180 shards.
