# Large reads and writes skip the page cache, and the files stay as they were

**Storage and restarts:** Let large reads and writes skip the page cache.

## The problem

With 32 KB values a shard did about a third of Valkey's operations per CPU-second. A profile of the three nodes put 35% of
the time in the log's thread and 15% in the snapshot's. The largest single item in the kernel, at 13%, was clearing fresh
pages for the page cache. The data threads spent another 15% in `memcpy`.

Counting the copies of one value showed why.

| Step | Primary, before | After | Each replica, before | After |
| --- | --- | --- | --- | --- |
| From the socket, and gathering a whole request or frame | 2 | 2 | 2 | 1 |
| Into the item, the entry and the backlog | 3 | 3 | 2.5 | 2.1 |
| To two links, and their sockets | 4 | 2 | | |
| Into the ring | 1 | 1 | 1 | 1 |
| Into a block, and the page cache | 2 | 1 | 2 | 1 |
| Into a snapshot, for each byte of log | about 1.6 | 0.2 | about 1.6 | 0.2 |

## What was built

1. **Direct writes** (c3154d6). Blocks are laid out in memory at the same place in a page as they will have in the file. The
   whole pages of a write of 256 KiB or more go out with `O_DIRECT`, and its two ragged ends through the cache. Small writes,
   which are all that Tollgate's rate and `ack-after disk` make, are as before. The snapshot's thread also wakes for
   2 MiB, not for each 64 KiB. This step alone gave 4,640 to 8,720 operations per CPU-second, in one pair of runs on a busy machine.
2. **No gathering on links** (51bee00, 904836a). A large frame goes to the socket from the backlog. A batch that has arrived
   in part is appended at once, and only its last part carries the round. The backlog's chunks are 256 KiB and are reused.
   The copies left the profile, but one pair of runs on a busy machine showed no gain: the next copy inherits the cache misses.
3. **The checksum's loop is unrolled** (1a6e824). XXH3 did 11 GB/s as GCC compiles it at `-O2`, and does 21 with `-funroll-loops`.
4. **[Compaction by a budget](when-to-compact.md).**

All four together, c2dad88 against 0d6ed07, with `bench/compare ROW --keys 300000 --seconds 6` on an otherwise idle 32-core AMD EPYC
virtual machine. Medians of three alternating runs, with the range, in thousands of operations per CPU-second. Valkey 9.1 ran
for 2 s each time.

| Row | Before | After | Valkey | After, times Valkey | p99 before, after (ms) |
| --- | --- | --- | --- | --- | --- |
| `values-32k-p8` | 7.6 (6.5-8.8) | 13.7 (12.3-13.7) | 16.9 (16.3-22.6) | 0.81 | 58 (35-236), 35 (26-90) |
| `values-1k-p8` | 158 (131-166) | 230 (185-231) | 133 (116-139) | 1.73 | 2.3, 1.7 |
| `set-p32` | 481 (457-501) | 523 (475-576) | not run | | 2.8, 2.6 |

The gain on `set-p32` is within the noise. The costs are 2 MiB of spare chunks and 2 MiB for a snapshot being written, and that
a restart reads from the disk what the cache might still have held.

## A second pass

Pinning small pages for direct writes was 2 to 4% of all time, so buffers above 2 MiB are now on huge pages (6f6c23c). A replica's walk over
the headers of its entries was 3.4% of `set-p32`, and is 0.8% now that it fetches ahead (3283e38). Measured as above, 2c21f90 against 3283e38:

| Row | Before | After |
| --- | --- | --- |
| `values-32k-p8` | 12.4 (12.1-13.0) | 14.0 (12.2-14.2) |
| `values-1k-p8` | 240 (207-247) | 240 (236-252) |
| `set-p32` | 569 (531-571) | 590 (535-612) |

The ranges overlap in every row. The log's threads are now about 8% of `set-p32`, 14% of `values-1k-p8` and 21% of `values-32k-p8`.

## What a second reading found

A read error in the log's last segment passed for a torn tail, so a log that had lost synced blocks could claim to have no gap (2682ac1).
Nothing else was wrong. Writes that begin and end anywhere in a page, short writes, and scans that are dropped with reads in flight now have
tests, which also pass on ramfs, where `O_DIRECT` is refused. `tests/cluster/test_upgrade.py` ran ae0df52 and this code in one cluster.
Under 32 KB writes, a node's ext4 volume was filled and freed three times, with blocks of 4 and of 1 KiB, and then every node was killed. Nothing was lost.

## What was not built, or not kept

| Option | Why not |
| --- | --- |
| Padding every write to a page, so that all are direct | It changes the format, and costs 4 KiB for each batch with `ack-after disk` |
| Writing straight from the ring | It would save the copy into a block, 8% of the time. But headers would need a new format, and after a failed sync the bytes must be written again, so the ring could free nothing unsynced |
| One buffer as ring and backlog | It would save 6%. The ring holds records and is 4 MiB of tmpfs; the backlog holds the bare stream, is cut, and grows to 256 MiB |
| One checksum, on the primary | Each copy cuts its own blocks and salts them with its own run. What is left to save is under 2% |
| XXH3 with AVX2, at 38 GB/s | About 1%, for a second build of the function and a choice at run time |
| A ring of 16 MiB, so that bursts do not overflow it; or of 1 MiB, to stay in the cache | With 32 KB values, 11.1 and 9.4 against 11.3, in three alternating runs on a busy machine |
| A sync for each 4 MiB, so that the unsynced blocks stay in the cache | 9.9 against 11.3, in the same runs |
| Rounds of 64 KiB, not 16 | With 1 KB values, 170 against 178, and the same share of wake-ups |
| A pool of large client buffers | Tried in 904836a. The allocator was under 1% of the profile, and the pool could hold 128 MiB. Removed in 50c79e5 |

## Why twice the peer is out of reach for large values

Both systems move each value through six socket buffers and into three items. In a profile of ours without compaction,
the kernel's socket copies and the copies into items and replies were 23% of the time, before counting any of TCP's own work. The ring and
the log, which the peer does not have, were 34%. Removing those altogether would give about 1.2 times the peer.

With 1 KB values, the primary spends as much time in the kernel for each operation as Redis's does, most of it on the clients' sockets. That is 29% of all that
Redis spends. Twice its rate would leave 21% for running the commands, two replicas and three logs, and they take about 46%.

## A third pass, once every write was a sync

Records now stay in the ring until they are durable, which removed the objection to writing straight from it. A profile with 32 KB values gave the copy into a block 9% of all time.

| Step | The log's threads' share of all time | Operations per CPU-second, on a busy machine |
| --- | --- | --- |
| Before | 24% | |
| A padding block brings the file into step with the ring, and `pwritev` takes whole pages from there (026e143) | about 19% | 1.05 times with 32 KB, 0.95 with 1 MB |
| The ring moves onto huge pages at its first heavy use (a5a2735) | about 15% | a further 1.08 and 1.05 times |

The first step gained less than the copy had cost, because pinning the ring's small pages took its place.

On an otherwise idle machine with a busy host the gain did not rise above the noise. `bench/compare ROW --keys 300000 --seconds 1.5` with `ack-after memory`, medians
of three alternating runs with the range, in thousands of operations per CPU-second. The later commit has other work in it too.

| Row | 05bf918 | 19ccbde | Valkey 9.1 | Times Valkey | Target |
| --- | --- | --- | --- | --- | --- |
| `values-8k-p8` | 48.8 (46.4-52.5) | 53.0 (47.2-55.6) | 58.7 (58.4-60.6) | 0.90 | 1, missed |
| `values-32k-p8` | 12.4 (12.2-13.7) | 13.1 (11.2-13.8) | 18.7 (17.8-19.9) | 0.70 | 1, missed |
| `values-1m` | 0.39 (0.34-0.40) | 0.40 (0.39-0.40) | 0.76 (0.71-0.84) | 0.52 | 1, missed |
| `values-mixed-p8` | 96 (92-117) | 105 (99-116) | 101 (98-104) | 1.05 | 2, missed |

The steps were kept because they also did away with a buffer of up to 4 MiB and its timer.

The targets are out of this design's reach. With 32 KB values the sockets take 43% of our time, and Valkey needs the same. The ring and the log take about 20%, and
removing them altogether would give 0.9 times Valkey. With mixed sizes the sockets alone take 40%, where twice Valkey's rate allows 52% for everything.

What is left is a few percent each, and was not built: a replica gathers an entry that spans the backlog's chunks (3% with 1 MB), clients' buffers grow by doubling
and fault in fresh pages (up to 5%), and a burst that overflows the ring is copied once more (1 to 3%).

## A fourth pass

A profile on a busy machine, as percentages of the three nodes' time:

| Where | 32 KB | 1 MB |
| --- | --- | --- |
| Sockets | 43 | 40 |
| The log's writes and syncs | 9 | 10 |
| Its checksum | 4 | 4 |
| Copies in user space, none over 3.5 | 20 | 22 |
| Page faults and giving pages back | 2 | 4 |

Flat out, the disk is the limit and the ring is often full. A record that waited for room was copied into a fresh string, which with its faults took about 2%. It now shares the backlog's
chunk (6995e65). A cut of the backlog copies a shared chunk first, and a trim does not reuse one.

`bench/compare ROW --keys 300000 --seconds 1.5 --lanes 2` with `ack-after memory`, on an otherwise idle machine. Medians of six alternating runs with the range, in thousands of operations per CPU-second.

| Row | d9f4e73 | f9c7bcc | That with jemalloc's `thp:always` | Valkey 9.1 | f9c7bcc, times Valkey |
| --- | --- | --- | --- | --- | --- |
| `values-8k-p8` | 46.5 (43.7-49.7) | 47.9 (45.8-49.6) | 49.3 | 56.8 | 0.84 |
| `values-32k-p8` | 12.3 (11.4-13.3) | 13.1 (12.2-14.6) | 13.4 | 19.8 | 0.66 |
| `values-1m` | 0.379 (0.362-0.385) | 0.396 (0.382-0.468) | 0.424 | 0.833 | 0.48 |
| `values-mixed-p8` | 94.8 (82.6-113) | 94.1 (84.4-109) | 95.3 | 94.1 | 1.00 |

It won all six pairs with 32 KB and five with 1 MB, but the ranges overlap. The ratios are lower than in the third pass, and were lower still before this change. All four targets are still missed.

These were tried through the environment, and none was kept:

| Setting | Result |
| --- | --- |
| jemalloc's `thp:always` | 1% to 7% more, as above. The kernel would fill freed gaps again, and a data thread would wait for each huge page to be cleared |
| That and `dirty_decay_ms:10000`, at ed0af75 in four lanes | 6% to 10% more. Freed memory would also stay for ten seconds |
| `tcache_max:2097152`, so that large buffers are reused while hot, in the same runs | 2% to 4% less |
| glibc's `memcpy` without `rep movsb`, in two runs on a busy machine | A tenth less |
