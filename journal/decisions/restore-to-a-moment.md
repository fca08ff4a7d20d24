# Restoring to a moment: the times and the moves are marks in the stream

**Tools and operations:** Restoring to a moment: the times and the moves are marks in the stream.

## The problem

A model tester who tried 0.2.1 as a new user could get back only 1,000 of 2,100 deleted fare holds, and restoring a hold's slot rewound that rider's wallet. A backup had to save every change with its time, across failovers and resharding,
because mistakes and incidents come together. A standby cluster needs the same changes, so both get one [feed](../../docs/dev/design-feed.md).

## Where the times come from

| Option | Verdict |
| --- | --- |
| The tool notes when it hears of a change | Weighed on paper. It is least exact in a failover, or after a restart of the tool |
| Each copy keeps a list of offsets and times in memory, while a backup holds a lease | The draft of 0.3.0 built this (`prototypes/draft-0.3.0.patch`). A replica's note could fall inside a request, so a restore could hold half of one. A restart of all copies lost the list |
| The primary writes the time into its stream | Chosen. A mark lies between requests by construction, and outlasts whatever the data does. Every cluster pays 17 bytes for each millisecond that has a write |

A mark is an effect that already changed nothing, with a key. So `quorate migrate` and the code that lists a tail's keys needed no new case.

## Following slots, not shards

The draft followed each shard's whole stream, and guessed from times which shard had a slot. A standby with another number of shards cannot use that. Here the target of a move marks the source's exact place, so a reader passes from one stream to the other with no copy.

My first plan was to look forwards, for an arrival from the reader's last shard. An abandoned move leaves an arrival too, and a reader that took it would skip another shard's writes. So the reader starts at the owner and walks back.

## The files

A file for each shard every half second would be 31 million files a day at 180 shards. Merging them later would write and ship every byte twice. One file for each process every half second is 173,000 a day at any size, and its first block lets a restore skip the other shards' changes.
That block also has every cursor, so there is no separate state to keep in step. Only this layout was built. A restore six hours after a base opens 43,000 files three times for each shard, which has not been timed.

## What the checks found

`tests/cluster/moments_under_faults.py` reshards without pause between one and four shards. Meanwhile it kills or pauses a primary or a rack, kills every node and drops their rings, kills the tool, flushes, or replaces a function. It then restores 192 moments, and checks each against what the clients recorded.

| Version | Runs | Wrong | Refused | Other |
| --- | --- | --- | --- | --- |
| First | 3 | 0 of 354 | 30 | One run failed, and its output was not kept. Its seed then showed the next fault |
| A followed shard waits 10 s before it retires | 3 | 0 of 192 | 0 | Two runs failed: a copy whose slots had just moved apart came from two shards |
| A copy comes from one shard | 6 | 0 of 1,152 | 0 | |

All 30 refusals came from shards that retired within a second of a fault, before the tool had reconnected.

The simulator passed 1,220 seeds of all five mixes with a reader that is often away. It catches a feed of uncommitted writes by seed 2, and one that ignores an arrival's source by seed 7. It did not catch a break of C2 in 200 seeds, or of C4 in 140, so those two rest on reasoning.

A model tester found two more faults. After the clocks had been an hour ahead, the old track claimed the next hour, and a restore took it. And the plan dropped the fraction of a second from the cluster's time, so it counted a key that had just expired as live.

## Costs

`bench/large-shard --gigabytes 4 follow:8` ran once on a quiet machine of 32 cores, at 11,000 checked operations a second. It takes three turns of each.

| | Followed | Not followed |
| --- | --- | --- |
| The primary's cores | 0.672, 0.683, 0.664 | 0.655, 0.654, 0.638 |
| All three copies' cores | 1.178, 1.197, 1.176 | 1.180, 1.189, 1.139 |
| The writes' p99, ms | 2.37, 2.53, 2.37 | 2.40, 2.50, 2.43 |
| The worst lag, s | 0.69, 0.74, 0.69 | |

The tool took 0.01 cores, and 0.05 for 60 idle shards. The base of 4.6 GB took 29 s, where a plain backup took 17. The p99 was 6.6 ms meanwhile, and 7.5 during the plain backup.
300 MB of large values took 2.93 s to write beside a live reader, and 2.99 s beside a paused one, which then caught up from the log in 2 s.

## The speed of backups, restores and moves

The aim is 0.3 GB/s a shard for each, and all three missed it in that run.

| | GB | Seconds | GB/s |
| --- | --- | --- | --- |
| Backup | 4.64 | 17.0 | 0.27 |
| Restore, with its trial reading | 4.64 | 39.3 | 0.12 |
| Resharding | 3.52 | 16.0 | 0.22 |

Three changes were then timed, only on three busy cores, with one copy and no traffic. These are seconds in three alternating runs.

| Change | Before | After | Verdict |
| --- | --- | --- | --- |
| A backup of 1.15 GB syncs its file on another thread, so that it never stops reading | 6.6, 5.0, 5.3 | 5.5, 4.4, 3.8 | Kept |
| A node copies a restore's entries once less, for 0.58 GB. The earlier build also lacks the log's recycling | 4.8, 4.9, 3.9 | 5.0, 4.5, 3.3 | Kept, though the gain is within the noise |
| That restore has no pace | 5.0, 4.5, 3.3 | 4.2, 3.9, 2.3 | Dropped. It still misses the aim, and the shard's other slots would wait behind it |

In a profile of a restore, the primary's data thread took 1.4 s for 0.58 GB, and half of that went on applying entries. So loading cannot pass 0.4 GB/s even with no replica, and the trial reading comes on top.
Reaching the aim would need a live node to apply a restore's slots on several threads, as a node that loads its disk does. That was not built.
