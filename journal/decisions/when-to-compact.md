# The log is short when that is cheap, and long when it is not

**Storage and restarts:** Keep the log short only when that is cheap.

## The problem

One rule served two cases badly: compact when the log outgrows both 128 MiB and the data.

- **Heavy writes to little data.** Each byte of log brought nearly a byte of snapshot. With 32 KB values and 100 MB of data, turning
  compaction off raised operations per CPU-second from 6,900 to 9,300, and with 1 KB values from 94,000 to 119,000. Those are single
  runs on a busy machine, after writes had become direct.
- **Few writes to much data.** A 17 GB shard could carry 25 GB of log. Replaying is slower than loading a snapshot, which comes
  slot by slot and so stays in the cache: the same 6 million keys took 3.0 s from a log and 1.5 s from a snapshot.

## Options

These were judged by arithmetic from the figures above. Only the last was built.

| Option | Heavy writes | A large shard | Disk |
| --- | --- | --- | --- |
| Compact at twice the data | half the cost | up to 50 GB to replay | 5 times the data |
| A default of 1 GiB for `compact-after` | an eighth of the cost | no better | 1.5 GiB for every node in time, however quiet |
| A budget of 8 MB of snapshot a second | an eighth of the cost | at most 6.4 GB to replay | up to 1.5 GiB more, only under heavy writes |

## The choice

The budget (50c79e5); [file formats](../../docs/dev/file-formats.md#disk-use) has the rule. While the budget allows, the log is
compacted at an eighth of the data. Otherwise it grows to the old limit or, for little data, to eight times that at most.

It was a quarter until a 17 GB shard was timed. Its 20 GB snapshot loaded in 42 s and its log at 4.7 s a gigabyte, so the longest log, 7.5 GB, would have made a
restart 77 s against an aim of 60. An eighth (c6ff092) allows 3.8 GB. Tollgate's own writes replayed at 1.2 and 3.8 s a gigabyte in two
later runs on a 4 GB shard, which adds 15 s at most.

The budget counts from a node's start, so after a fast bulk load a 17 GB shard may have only a log for about 40 minutes. That was left, since
counting from earlier would set a returning rack compacting all at once. `BGSAVE` ends it sooner.

The price for a large shard is more writing: at 1 MB of log a second, snapshots average about 6 MB/s, where they averaged 0.8.
A benchmark of a few seconds may now see no compaction at all, so it must run long enough to write several times the limit.
