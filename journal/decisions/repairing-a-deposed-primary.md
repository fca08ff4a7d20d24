# A deposed primary repairs its memory, and leaves its disk alone

**Replication and the request's path:** Fetch only the keys that its lost writes touched.

## The problem

A primary that is cut off runs a few more writes, which its shard drops. It then took a full copy: after a 7 s partition of one rack all 26 deposed
primaries did, which is 440 GB at Tollgate's size and 47 s each.

## Options

These were judged by their cases and with `models/repair.pml`. Only the last was built.

| Option | Why not |
| --- | --- |
| Keep an undo image of every unconfirmed write | Every write pays, for a rare event |
| Reload its own disk, which never applies the tail | It takes as long as a restart |
| Fetch the slots that the tail touched | A shard of 180 has 91 slots, and 0.2 s of traffic touches them all |
| The primary works out which keys the missed stream spoils | It would have to parse up to 256 MB of stream while it serves |
| The copy tracks its own dirty keys, and asks for them | Chosen |

The first plan wrote the repaired keys to the log, with a new record and a new case for the loader. None of that is needed. Loading applies only what is
committed, and no snapshot is published before its last stamp is, so the tail never reaches the disk's state. Cutting the stream, which followers already do, is all.

## What the model showed

- A copy of a dirty key is dirty, and the primary's cursor can see such copies only once it is open. One that is made while the request is on its way
  is known to neither side's list (`DRAFT_N4_ASK_ONCE`). So the copy compares its count of dirty keys at the first piece, and asks again if it grew.
- A snapshot that was under way holds the tail, and would be published once the new stream's commit mark passed its stamp (`BREAK_N4_SNAPSHOT`).

Random seeds did not catch the second in 1,500 tries with the rule broken, nor the first, so each has a story.

## Results

`bench/large-shard --gigabytes 1` on a busy machine, at 11,000 operations a second: a primary with 0.2 s of dropped writes that was away for 7 s was in sync
0.13 s after it woke, three times out of three. A full copy took 3.1 s.

At c18e3c0, on a 32-core AMD EPYC virtual machine with `--wipes 0 --restarts 0 --set compact-after=100gb`, and `--set maxmemory=30gb` for the larger two:

| Size | Keys | In sync after | Conditions |
| --- | --- | --- | --- |
| 1 GB | 5.5 million | 0.14 s | One deposal, with the machine otherwise idle |
| 4 GB | 21.9 million | 0.11, 0.13 and 0.11 s | The 17 GB shard was being filled on the same machine and disk |
| 17 GB | 93 million | 0.15, 0.16 and 0.22 s | At 7b4c0d0, with `--calm 10`, on a busy machine (load 50 to 80) |

At 4 GB the three logs show repairs of 9, 60 and 72 keys, and no full copy. The load's checks found no lost write and no wrong answer, and 443 writes ended in doubt.
The slowest request of each deposal took 7.2 s, about as long as the primary was paused.

At 17 GB each copy had 20 GB resident, and filling took 12 minutes. Two logs show repairs of 13 and 68 keys; the third's line was not kept. The checks again found no lost write and no wrong answer,
and 523 writes ended in doubt. The disk had no room for three logs of 20 GB, so a script kept only the newest 32 segments of each. A repair reads none of them.

Of 6,000 seeds in the four mixes, 879 had a repair, 22 asked again, 13 refused one and 422 read the log on disk. One failed, with neither in it: two older
folders came back after a change of `ack-after`.

## Catching up from the log

The log cannot simply be sent: it holds other records, and tails that were cut. The primary keeps an index of 32 bytes for each MiB of stream, which a cut
shortens, and reads a span at a time on the snapshot's thread. The index is not rebuilt at loading, and compaction does not wait for a reader. Either way the copy falls back to a full one.

At first an empty copy read the log too, when that reached back to offset 0. That passed by the limit of two full copies for each host, and three tests noticed.
