# Shared names made a snapshot several times its data

**Found by** model testers, in three forms. The second and third were left by [the first rules for free space](own-files-fill-the-disk.md), and the third was a regression.

| Script | How it showed | Now |
| --- | --- | --- |
| streams_outgrow_the_advised_disk | Streams got `OOM` on a disk of four times `maxmemory`, well before that limit | 1.5 million entries, no error, and 221 MiB free |
| copied_streams_fill_the_disks | `COPY` multiplied a stream with no log to show it, and the disks filled | No error, and three copies in sync |
| oom_outlasts_the_deleted_stream | After the stream was deleted, the shard went on saying that its half-empty disks were full | No `OOM` at all |

**Cause.** A stream keeps its field names once for a hundred entries, and a snapshot spelled them out for each. A node could only guess the next snapshot's size from the last one's, and a guess that was too high kept it from writing the one that would correct it.
The same held for the names of small hashes, and for the group and consumer of each pending entry. The new test saw snapshots of 20, 3.4 and 4.6 times the memory.

**Fix.** From protocol level 2, the pieces that hold such values are compressed with Zstandard, and a node takes its snapshot to be as large as its data. Other pieces are stored as before.
Shorter effects were the other choice. They would have needed three new codes, and the level in every full copy, move, backup and `DUMP`.

**Cost.** The build needs `libzstd-dev`. The snapshot's thread compresses those pieces, and loading expands them. Until an upgrade has ended, the old guess and its faults remain.

**Tests.** `test_a_snapshot_is_no_larger_than_data_that_shares_its_names` and `test_streams_whose_names_would_outgrow_the_disk_are_taken_and_copied` fail without the fix.
The second replaces a test that sent the same writes to the same disk and expected `OOM`. It keeps that test's other checks.

**What that missed.** A model tester kept adding to a capped stream on the advised disk, and got stalls of 5 s and then `OOM`. The brake let the log grow by half of the pieces' size before compression, which was six times the data.
A walk and a full copy now count only the bytes that are not repeated names, and a walk takes up to 16 steps for one to make up for them. So a turn during a snapshot of such data is longer, and writes are slowed more.
The script then saw no error at 100 or 300 MB, and never under 20,000 writes a second. `Brake.RepeatedNamesMakeNoRoomForTheStream` and `SharedNamesTest` check the two halves.
