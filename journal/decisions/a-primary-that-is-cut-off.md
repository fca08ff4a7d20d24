# A primary that is cut off redirects its clients to a replica

**Failure detection and failover:** Have a primary that is cut off redirect its clients.

## The problem

Cut a primary from its peers but not from its clients. Another copy takes over within a second, but the old primary cannot learn
that. At 56c292e it never answered the writes in flight, gave `TRYAGAIN` to the rest, and kept showing itself in its map. Default redis-py
and ioredis stayed on it for good.

## Options

What stock clients do with each answer had been measured against a scripted server. Only the last option was built.

| Answer | Why not |
| --- | --- |
| `TRYAGAIN` | Most clients retry at the same node, or raise. None reloads its map |
| `CLUSTERDOWN`, as Valkey gives | Only redis-py and ioredis reload their maps, and may ask this very node. redis-py also repeats its whole pipeline, so that an `INCR` on a healthy shard runs four times |
| Close the connections | Five clients send their writes again |
| **`MOVED` to a replica that it cannot reach** | Every client follows it and repeats nothing that ran. That replica leads by now, or knows who does |

The node's `CLUSTER SLOTS` must agree with its `MOVED`, or node-redis loops. It names a replica that is *out* of reach, because one on its own side of
the cut would only send clients back. It never names one that it knows to be FAIL: a client that is sent to a frozen node hangs there.

## When

The first idea was the agent's own test, that it has heard from no node at all. That misses a rack that is cut off, whose nodes still hear each other. So the
test is on the replication stream: all followers late for as long as it takes the primary to ask to be replaced, or one for twice that. Answering earlier would leave
writes in doubt that an eviction is about to let through. The agent's test is kept for replicas and spares, which have no rounds to judge by.

## Result

Nine nodes on a busy machine, with all packets on one primary's bus port dropped for 10 s, and one client sending `INCR`. One run each.

| Client, on its defaults | Longest gap at 56c292e | Now |
| --- | --- | --- |
| redis-py 7.4 | until the run ended | 3.0 s, and one `INDOUBT` |
| ioredis 6.2 | until the run ended | 3.0 s, and one `INDOUBT` |

The heir is ready about 2.4 s earlier. A client with a one-second timeout, or a gateway, gets there sooner.
