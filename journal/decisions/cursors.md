# A scan's cursor works on every copy

**Keys, memory and commands:** Make cursors valid on every copy.

## The problem

A cursor is a position in hash order, and each process chose its own hash key. A client that followed a redirect in the middle of `HSCAN`
got a normal end, with a quarter of the members missing. Reads from replicas make that routine, because a client may send each page to another node.

## Options

| Option | Verdict |
| --- | --- |
| Put the process's identity in the cursor, and refuse others | Safe, but every failover breaks every scan, and a client that rotates over replicas never gets a second page |
| The same, but start the table again instead of refusing | Allowed, since a scan may repeat members. The rotating client never ends |
| A fixed hash key | Anyone who picks key names can make them collide |
| A key made from the cluster's id | A node learns the id on another thread, while it is already loading its data |
| **A key made from the cluster secret** | Chosen. With no secret, all nodes are on one machine, and its boot id serves |

The cursor counts from the hash's low bits, so it means the same in tables of any size. It also carries 17 bits of a check, so a node with another
key refuses it. That happens after the secret is rotated, between nodes that have restarted since and those that have not.

`SCAN` has a second way to miss keys: their slot leaves before the scan reaches it. So its check covers the shard's slots from the cursor onwards.
Slots that it has passed may move freely. The whole cursor has 53 bits, because some clients hold it in a double.

Other state that stays in a process was looked at. `WATCH`, an export and a blocked command already end with an error or a redirect. A client that is
redirected out of `XREAD BLOCK ... $` sends `$` again and can miss entries, as it does with Redis; the gateway pins the id.

## Speed

A pattern that starts with a hash tag now reads one slot. A plain scan collects 64 items before it reads any, so that their cache misses overlap.

That was not the main cost. Each page is a read, and waits for a round of confirmation. `bench/compare 'scan*'`, one million keys, one client, on a busy
machine (load 25 to 35 on 32 cores), as scans a second against the better of Valkey 9.1 and Redis 8.8. The first column is one run, the second the median of three.

| `COUNT` | Followed exactly | Later pages of at least 256 |
| --- | --- | --- |
| None, which is 100 here and 10 for the peers | 3.1 | 7.0 |
| 10 | 0.30 | 8.2 |
| 100 | 0.60 | 1.9 |
| 1,000 | 1.1 | 1.9 |
| None, with `MATCH {tag}*` for 100 keys | 2.4 | 1.6 (0.41 ms against 0.66) |
| 1,000, with the same pattern | 0.54 | 0.30 (0.21 ms against 0.06) |

The change does not touch the rows for 1,000, so those show how noisy the runs were. The last row is one page on both sides, and so is a round trip to the replicas against none.

Skipping the round for later pages was considered. A scan may be stale, but not older than its start, and a node cannot tell that a cursor's scan began
with itself: a deposed primary could answer a page for a scan that began on its successor. So the round stays, and pages grew instead. `COUNT` is a hint in
Redis too. The first page still follows it, for clients that only want a look. The gain at small counts therefore comes from making fewer calls.
