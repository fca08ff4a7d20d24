# A hunt by reading: commands, serving and live changes

The simulator runs neither the real commands nor access rules, and most of the faults of 56c292e were in such code. So everything that had
changed there since was read by a model tester that had not written it. Each suspicion was then tried on a running cluster or in a unit test.

**Read:** `src/commands`, `src/keyspace`, `src/sessions`, `src/serving`, `src/rdb`, and `clients`, `reads` and `live` in `src/node`. Of
`src/node/commands`, all but `INFO`, `CLIENT` and `CLUSTER`, which were only run. Routing tips were only run, too.

## Found and fixed

Each has a test. Those marked * were also seen on a running cluster before the fix; the rest were found by reading alone.

| Where two things met | What went wrong | Now |
| --- | --- | --- |
| `ACL LOAD` and a file that is empty for a moment * | "No text" meant "no file", so with no password the default user got every right, and a stranger ran `FLUSHALL` | The file is refused |
| Cluster-wide changes and older rules * | `+@admin -acl\|setuser` still had `ACL SHARE`, and so could give itself every key. `CONFIG SHARE` and `ACL SHARED` likewise | Each also needs the right to the command for one node |
| A node that was away, and a removed password * | The password read data through `READONLY`, since the primary takes the replica's word for the user. It could also run `ACL SHARE` | See below |
| `READONLY` and commands that a replica answers itself * | `DBSIZE` gave 1 while `KEYS *` on the same connection gave two keys | They are forwarded |
| A rotated secret and a gateway's `SCAN` * | Once one primary had restarted, every scan was refused at its first slot, with no failover in it | A cursor at a slot's start does not depend on the secret |
| A restore and `WATCH` * | Applied entries reach no listener. `EXEC` overwrote a restored balance, and `BLPOP` slept on a restored list | Watches fail and waiters wake, in the restored slots |
| The reply limit and removal | `SPOP` was undone, but list pops, `HGETDEL`, `GETDEL` and `SET ... GET` dropped the values | They change nothing |
| Undo and `SUBSCRIBE` or `HELLO` in the transaction * | The client was told that nothing had changed, and was left subscribed | The connection is closed after the error |
| `ONCE`, `MULTI` and a full shard | `OOM`, even around `LPOP` | It uses the reserve for tokens |
| `PUBLISH` and a full shard * | A message counted as a script's first write, which lifts the memory check. 56c292e did this too | Only a change to data lifts it |
| `WAIT` and replies that are off * | A transaction that was redirected, or a write that got `OOM`, was followed by `WAIT` = 2 | 0 |
| `TAGGED` and late answers * | `WAIT` stored an empty reply, so a repeat hung its link. A cross-slot request stored its reply in a foreign slot. The gateway sends neither | They answer at once, and in the tag's slot |
| `ENTRIESREAD 100` on eight entries, from id 0 * | The count was clamped, but the lag was then 0. Redis 8.8 says 8 | 8 |
| A full gateway * | It refused `/live`, `/ready` and `/metrics`, as a node once did | 32 connections get a second to speak HTTP |
| `quorate create` and an operator with no data rights * | It formed the cluster, and then failed with `NOPERM` on its test write | Rights are checked last, so that error shows that the shard serves |
| A gateway with no login of its own, and its first client * | `DBSIZE`, `SCRIPT LOAD` and their like got `TRYAGAIN`, since the map had not come yet | They wait for it, up to `--hold-time` |

### A node that was away

Three designs were weighed, and one was built.

1. Run no request until the node has compared its users. After a power cut, the first node up would then refuse its operator, and a
   comparison would lie on the path of every failover.
2. Send the user's version with each forwarded read. That is exact for reads, but leaves `ACL SHARE` and the open connections.
3. Let the node know that it is behind, and hold only what reaches beyond it. This is what `SharedStore::behind` does.

It compares with up to eight nodes at once, and is current when half have agreed, or after a timeout when one has. Every change is on a majority, so
with nine nodes or fewer, all of them up, half of the others include one that knows. Otherwise that is only likely.

What remains: an absence under 1.5 s that neither isolates nor evicts the node is mended by the next routine comparison, within about 5 s. A primary is never held.
Until the news comes, a removed password can run the commands that concern that node alone.

### The lag

Redis 8.8 gives the stream's length to any group that is before the first entry. With that rule, one of twelve stream seeds differed from Valkey 9.1, which
says 0 where `XSETID` has lowered the count. The rule was narrowed to groups at id 0, so that the comparison stays exact.

## Looked for, and not found

- **Output before its write is durable.** Every reply that has effects waits for the stream's end. A read waits for its keys, and only `SORT` and the
  commands that run others read keys that they do not name. Imports and moves count as writing every key. With a replica frozen, a
  gateway's `SET`, `PUBLISH`, `WAIT`, a script's message, a notification and a `READONLY` read all waited. A hung disk was not tried.
- **Undo against snapshots, eviction, watches and stored replies.** An undone request can fail a `WATCH` or wake a waiter for nothing, which is safe.
- **The splice effect.** An inline string is described in one piece, a copy or rename of one is spelled out, and `migrate` copies the key again.
- **All of those together.** Three clients ran about 2,000 batches through a gateway, each checked against Valkey 9.1: `PFADD`, `PFMERGE`, `COPY`, `RENAME`, list
  and hash writes, and stopped transactions. Meanwhile came a reshard, five each of backups, wiped replicas, killed and paused primaries, a kill of all nodes,
  and 656 evictions. No reply or final value differed, and the copies were identical.
- **`FLUSHALL` in a keyed script during moves.** Over five reshards and 106,400 keys, none that was flushed came back, and no other was lost.
- **Damaged sketches.** 5,000 mutated and hand-built strings each went to Quorate and to Redis 8.8 and Valkey 9.1. Nothing crashed, and replicas stayed identical.
  They differ in three ways, all on strings that no server writes. Quorate's `PFADD` notices more damage. A sparse string over 32,784 bytes is `WRONGTYPE`.
  A sketch with every register at 63 counts 9e18, where they overflow to a negative number.
- **Every live setting** survives `quorate set` and `--reset`, also as a percentage.
- Links check the cluster's id, so neither users nor forwarded reads can cross to another cluster with the same secret.

## Seen and left

- Any user who can log in can fill a shard's table of stored replies with `TAGGED`. Rights limit no other resource either, and the manual now says so.
- At a node, reads that are pipelined behind an `OOM` for the same slot get `OOM` too, as in 56c292e. A gateway does not do this.
- Under an undo log, `LTRIM` and `XTRIM` copy what they remove. The cost for a huge list in a transaction was not measured.
