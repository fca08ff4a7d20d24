# A sorted set's order is a B+tree, kept only while someone reads it

**Keys, memory and commands:** Keep the order in a B+tree, only while it is read.

## The problem

Tollgate moves a driver in 15% of its commands, on keys of 50 to 5,000 members, and each move is paid for on three
copies. With a million members the work is nearly all cache misses: a profile of the first version had a quarter of
all time in one hash lookup.

## Method

`collection_speed sorted N` (in `tests/speed`) runs commands with no sockets, in pipelines of 32, on a million
members in keys of N, drawn by Zipf 0.8. It applies their effects to a replica too. Figures are nanoseconds, the
median of three runs on an otherwise idle AMD EPYC virtual machine. Runs differed by 10 to 50%.

## Skip list or B+tree

Both sat behind one interface, with the same table by name. The skip list is commit 494f319; 901a233 removed it.

| | N = 500, skip list | B+tree | N = 5,000, skip list | B+tree | N = 1,000,000, skip list | B+tree |
| --- | --- | --- | --- | --- | --- | --- |
| 3 GEOADD to 1 GEOSEARCH | 4,006 | 1,557 | 5,198 | 1,655 | 9,628 | 2,157 |
| GEOSEARCH | 5,205 | 2,970 | 5,942 | 3,474 | 16,885 | 4,301 |
| ZRANK | 1,674 | 607 | 2,390 | 673 | 2,811 | 735 |
| ZRANGE of 10 | 2,608 | 1,068 | 4,210 | 1,509 | 4,279 | 1,622 |
| Bytes a member | 98 | 73 | 97 | 72 | 96 | 78 |

The tree won everywhere. A node's 32 scores load together and are compared without a branch, where the list misses
once a hop. The list was less tuned: it had no bulk build, and no shortcut for a move between the same neighbours.

## Replicas keep no order

A replica never reads the order, so why pay for it? The tree became a cache: it is dropped once the changes since
its last use outnumber the members, and built again by the next ordered read. No code knows the node's role.

| N = 5,000 | Always kept | Kept while read |
| --- | --- | --- |
| A move, on a replica | 767 | 236 |
| Bytes a member, on a replica | 79 | 44 |
| The first search after a failover | no extra | 0.52 ms |

That last cost is why keys above 8,192 members always keep their tree. Sorting a 200 MB key at its first read would
stop a new primary for seconds. The first column came from setting `kMaxUnordered` to zero.

## Overlapping the misses

The first version (fb72f1b) went from item to object, table, bucket and member, each a miss. Commit c542b30 put the
table and the tree's root in the object's one cache line, loaded a node whole, walked a move's two paths side by
side, and advanced a pipeline's lookups together. In single runs on a busy machine, a move among 500 members fell from
1,200 to 535 on the primary and from 596 to 294 on a replica.

The same trick did nothing measurable for XADD, whose time went to page faults, and was left out.

## Whole-value commands

The first comparison with Valkey found one loss: `SMEMBERS`, `SINTERCARD` and `SUNIONSTORE` on sets of 5,000 ran at
0.64 of its rate. The union built a temporary table of every member, under a slow hash. It now remembers only what
the largest input lacks, which gave 1.3. Such commands stay our smallest lead, since each copy allocates every member.
