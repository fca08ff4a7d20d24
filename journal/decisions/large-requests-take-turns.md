# Requests for large values take turns, and clients that do not read are shed

**Replication and the request's path:** Let requests for large values take turns.

## The problem

200 clients each ask for 20 MB and read nothing. Another client then waited for all 200 replies to be built, and the node held 4 GB until
`client-memory` filled. A turn's time was already bounded, but clients that ran out of it were served in order of arrival.

## Options

| Option | Verdict |
| --- | --- |
| Close such clients sooner | Not enough alone. A client shows that it does not read only after its reply has been built |
| Serve the waiting clients from both ends of the queue | Not built. A request that arrives during the burst still waits for half of it |
| Run each read with a small limit on its reply, and again later if it overflows | Not built. Most commands walk the whole value even when their output is being discarded |
| **Look at the size of the first key's value** | Chosen. Every type knows its size in constant time |

The guess is made only once a turn has run out of time, so the usual path pays one comparison. A wrong guess only changes the order of a backlog.
The large requests get a turn's time of their own. With one of them a turn, a workload on large keys would have collapsed after its first long turn.

Shedding needed care, since a client may write a whole pipeline before it reads, or pause for a collection. So a client counts only if it has
neither sent nor taken a byte for two seconds, and nobody is closed until such clients together hold 256 MB.

## Result

One shard of three copies on a busy machine, one run each. The figures are the other client's longest wait, and the primary's memory 6 s later.

| Request | 56c292e | Now | Valkey 9.1 |
| --- | --- | --- | --- |
| `GET` of 20 MB | 2.6 s, 3.8 GB | 0.22 s, 0.3 GB | 0.07 s, 0.04 GB |
| `LRANGE` of 200,000 elements | 5.5 s, 4.2 GB | 0.22 s, 2.0 GB and falling | 3.6 s, 4.2 GB |

Valkey is still ahead on one long string, probably because it sends the value without copying it.
