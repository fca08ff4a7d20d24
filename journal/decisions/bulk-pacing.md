# One pace for bulk data

**Replication and the request's path:** Pace bulk data by the queue that it causes.

## The problem

A full copy sent one piece of 128 KiB in each turn of the primary's loop, and a host took in two copies at a time. A model's measurements of 0.2.1, on a shard of 2 to 4 GB with 91 slots under 11,000 ops/s, showed that this was wrong in both directions.

- Refused clients retried 50,000 times a second, which cut the loop to 247 turns a second and the copy that they waited for to 32 MB/s. Writes stopped for 123 to 142 s.
- With idle primaries, copies filled 88% of a machine's link of 1 Gbit/s, and the cluster's p99 rose from 4 to 53 ms.
- A resharding went at 0.08 GB/s with its window of eight frames, a backup at 0.12 with four requests in flight, and a restore at 0.03 with one.

One data thread walks about 0.6 GB/s with the sending, and applies about 0.4 GB/s. Those are the rooflines wherever the link is faster.

## Options

| Option | Outcome |
| --- | --- |
| Fill the window in each turn while the shard is below its minimum | A prototype took the outage to 23 s, but did nothing for the links of others |
| A setting for bytes a second, divided among a host's flows by the coordinator | Not built. No default suits both 1 and 25 Gbit/s, and the coordinator knows nothing of backups or of a rack's uplink |
| A second link for the pieces | Not built. It would meet the same queue in the network, and the logger, for which writes wait, has a link of its own |
| Restore in batches of 1 MiB | A prototype went from 39 to 22 s for 1 GB, but p99 rose from 6 to 18 ms |
| Each flow finds its rate from the queue on its path | Chosen. [The design](../../docs/dev/design-replication.md#the-pace-of-bulk-data) has the rules |

Snapshots keep their own pace by time, and share only the brake. The limit of two routine copies into a host stays, as an order of work.

## What failed on the way

`bulk_pace_test.cpp` has a model of a link, which found the first three.

- **The least delay as the calm one.** Where acknowledgements come in bunches, some step always looks instant, so every other looked late. The calm delay is now the lower quartile, of the oldest step in each bunch.
- **Learning the calm delay in 500 ms.** On a long or slow path the flow took its own queue for distance, and the queue grew to over a minute. The time now grows with the delay.
- **Cutting by a fixed share.** A flow that starts at 16 times a slow link's rate needed many cuts. It now falls to what the path has delivered.
- **The same rules for moves as for copies.** A move's steps end at disks, whose stalls each cut the rate to nearly nothing. On a busy machine 0.6 GB took 21 and 24 s. A first cut now halves the rate at most, and such flows grow sooner, which gave 5.7 and 8.6 s.
- **Four fifths of the thread for every urgent copy.** Once a logger let writes go on during the copy, clients never drained their backlog, and their p99 was about 1 s. Only a copy for which writes are refused now takes that much.
- **Blaming the disk for the clients' p99.** Writing snapshots in steps of 256 KiB, not 2 MiB, changed nothing (10.0 against 9.5 ms). Beside a plain writer at 2.8 GB/s, a small sync stayed under 1 ms.

A restore's primary spent a third of its time setting up a scratch store to check each batch. The tool now also deals a file's slots out to threads, and keeps batches of 64 KiB in flight. A batch that continues a large value waits for those before it, since a node may refuse one request and take the next.

## Figures

These come from `bench/large-shard`, with varied values, 91 slots and 11,000 checked ops/s. Each p99 is the median over tenths of a second, of writes. Sizes are the bytes that were sent.

On a quiet machine of 32 cores, where all nodes share one disk and the calm p99 is 2.2 ms:

| Scenario | GB | Seconds, in each run | GB/s | p99, ms |
| --- | --- | --- | --- | --- |
| `urgent-copy`, with writes refused and retried, from the kill to the admission | 1.73 | 2.9, 3.2 | 0.54 to 0.59 | |
| The same at 5 Gbit/s | 1.73 | 4.0 | 0.43, or 69% of the link | |
| `fill-machine`, two copies | 1.16 | 1.6 | 0.74 | 9.5 |
| `fill-machine:1` | 1.17 | 11.4 | 82% of the link | 5.5 |
| `backup` | 1.74 | 6.2, 5.5 | 0.28 to 0.31 | 6.8, 6.1 |
| `reshard`, before its cuts were softened | 1.32 | 8.8 | 0.15 | 5.1 |
| `restore`, with its trial reading, before the scratch store went | 1.74 | 22.1 | 0.08 | |

On four busy cores with the folders in memory, one run each of `fill-machine` gave these p99s, calm and then during the copies:

| Link | One piece a turn | Paced |
| --- | --- | --- |
| 1 Gbit/s | 3.7, 18.2 ms, for 3.9 s | 5.9, 9.2 ms, for 5.4 s |
| 0.3 Gbit/s | 4.2, 22.5 ms, for 13.2 s | 6.1, 7.7 ms, for 16.7 s |

The aim of at most twice the calm p99 is missed on the quiet machine. The rise is there with no limit on the link, and a top rate of 0.15 GB/s for each copy left it at 8 ms. Its cause has not been found.
