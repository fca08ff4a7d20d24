# Loading a node on threads

**Storage and restarts:** Interleave slots, and load them on threads.

## The problem

Release 0.2.1 loaded 4 GB of varied values in 14.0 s, which is 0.29 GB/s, and took 29 to 33 s from a power cut to the first write. Valkey 9.1 took 47 s to load the same data.
A rolling upgrade of seven racks at 17 GB projected to 20 to 28 minutes. One thread did everything: decompression took 13 to 17% of it, `put_hash` 11 to 13%, and splitting tables 8%.

The benchmark had hidden part of this. Its values compressed twelve times, and its shard had 16,384 slots where a real one has 91. That was mended first.

**The roofline.** The disk reads 2.1 GB/s, and a GB of data is 0.49 GB of snapshot, so the disk allows 4.3 GB/s. A GB takes about 2.9 processor seconds, so four cores allow 1.4 GB/s.

## What was tried

A prototype (`prototypes/parallel-load.patch`) gave each of four threads its own slots and heap. It loaded 4 GB on a quiet machine:

| Snapshot | One thread | Four |
| --- | --- | --- |
| Compressed as one frame, slot after slot | 14.0 s | 12.0 s |
| Compressed as one frame, slots by turns | 14.0 s | 6.3 s |
| Uncompressed, slots by turns | 8.3 s | 3.4 s |

So threads need interleaved slots, and then the single frame is the limit. Uncompressed files would double the disk that a node needs. The product's steps follow, for 1.5 GB on four cores of a shared machine.
They are one or two runs each.

| Step | Seconds | Note |
| --- | --- | --- |
| Before | 3.2 to 3.8 | |
| Lanes, with the old file | 2.4 to 2.5 | The data thread walked the entries' headers twice, in memory that another core had just written. That was 37% of all samples outside the lanes |
| One walk, after the copy, and prefetching | 2.0 | An old file still gains, since up to an eighth of it may wait while a lane is idle, and a helper decompresses |
| Slots by turns, and a frame for each piece | 1.33 to 1.35 | 1.1 GB/s. The file grew from 0.71 to 0.74 GB, with 3% more data |

The profile is now flat: Zstandard's sequences 14%, `put_hash` 11%, and the kernel's zeroing of new pages 11%.

- **No new format was needed.** A Zstandard stream may be many frames, so release 0.2.1 reads the new file, in 3.4 s.
- **Sessions** span slots. Merging a table from each lane would bring forgotten sessions back, so lanes return those effects and the data thread applies them in order.
- **A wrong guess.** Nodes share a hash key, and a snapshot lists keys in bucket order, so early inserts might have crowded into a few buckets. With another key the load was no faster (1.55 s).
- **Earlier data.** A lane cannot reuse the data thread's heap. Freeing the old data alongside the load was built, and dropped, since a full copy now frees it first.
- **Priority.** Lanes run at nice 5, so that a loading node takes less from neighbours that serve. That gain was not measured. Its cost was: with about two other runnable threads on each core, a load took 4.4 to 5.2 s, against 4.4 to 4.7 s on one thread.

## After a power cut

The nodes' logs show that the time is all loading: the first write came 25 ms after the last copy had loaded. A log at 11,000 ops/s is four fifths padding. Replaying 0.56 GB of it took about 0.35 s, which is
three quarters of the disk's rate, so it was left alone. Padding less would be the next gain.

## Rolling upgrades

The manual restarted a machine's nodes in turn, which multiplies the time by their number. A whole rack at once proved safe, but for one waste. Where two copies of a shard shared the rack, the shard
looked short of its minimum and borrowed a replica, in 7 of 8 runs on busy cores. It now borrows at once only if it really refuses writes.

## The result

`bench/large-shard --gigabytes 17 --busy 0.2 --replicas 1 --shards 4 --uncompacted sizes roll power-cut load:4` ran once on a quiet 32-core AMD EPYC virtual machine, under 11,000 checked ops/s.
The shard had 93 million keys in 20 GB of memory. It had two copies, since three did not fit on the one disk. Their files were 4 to 6 GB of snapshot and 8 to 13 GB of log.

| At 17 GB | Measured |
| --- | --- |
| Loading on four cores | 17.0 s, which is 1.00 GB/s |
| From a restart after a power cut to the first write | 16.7 s, which is 0.98 s a GB |
| Restarting a rack that has one copy, until full strength | 12.4 and 12.7 s, with no full copy, and no request slower than 31 ms |

Seven such racks project to 90 s. Where four such nodes share a disk of 2.1 GB/s, reading alone would take about 30 s a rack, or 3.5 minutes in all.

A node of 1.5 GB loaded on four cores of a shared machine as follows, in three alternating runs.

| Its snapshot | One thread | Now |
| --- | --- | --- |
| In the form of release 0.2.1 | 3.76, 3.67, 3.20 s | 2.69, 2.64, 2.07 s |
| In the new form | 3.60, 3.30, 3.60 s | 1.41, 1.36, 2.43 s |

So the upgrade from 0.2.1 itself, which reads old files, projects to 25 to 30 s a rack.
