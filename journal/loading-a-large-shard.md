# A copy loads on one thread, with the waiting moved off it

## The problem

An empty replica took 10.8 s to fetch 2 GB, or 3.9 s a gigabyte without a needless wait of 3 s. On separate machines a 13.4 GB shard took
146 s from its own disk and 211 s from empty: 11 and 16 s a gigabyte. The aims are 4 s for the first, and 60 s for 17 GB.

## Why the large shard was slower

Profiles of a 0.85 GB and a 6 GB shard on one machine showed four causes. How the 146 s divided among them was not measured.

| Cause | Evidence | Remedy |
| --- | --- | --- |
| It held hashes, and the small one only strings | Spelling fields out was 22% of the primary's time, and packing them about 30% of the loading thread's | Short copies no longer compile to `rep movsq`, and a name's code is guessed from the one before (0d6ed07) |
| A shard that has only grown has no snapshot, and replays its log in random order | The same keys: 4.2 s from a log, 2.2 s from a snapshot. A third of the replay was tables splitting | [An earlier compaction](when-to-compact.md), and hash bits kept in the buckets |
| Fresh memory is slow on a virtual machine | The first touch of a gigabyte costs 1 to 2.5 s, presumably in the host | The keyspace's heap touches pages on a thread of its own |
| Every byte read or written also took a fresh page of cache | Clearing those was the kernel's largest item under heavy writes | [Direct writes](bytes-past-the-cache.md), and direct reads 8 MiB ahead on other threads (1a6e824) |

The last segment of the log is still read through the cache. After a failed sync its end may exist only there.

## The walk

The snapshot's cursor now finds items 24 ahead and fetches the whole of each. On 100-byte strings that changed nothing: the time is
in the prefetch instruction itself, which waits for address translation. It was set aside, until a test with half of the keys as hashes of
10 to 20 fields. CPU time for each of 3 million keys, as the median of four passes on a busy machine:

| | Walk | Load |
| --- | --- | --- |
| Before | 364 ns | 353 ns |
| Short copies, and the guess | 304 ns | 263 ns |
| And the deeper prefetch | 134 ns | 246 ns |

## Options not taken

- **Huge pages for the whole process** (`MALLOC_CONF=thp:always`) made a catch-up three times slower, 9.7 s against 3.3, with a
  stall of 284 ms. Half of the replica's time went to clearing huge pages on the data thread.
- **Sizing tables ahead** needs a new effect, which an older node would refuse during a rolling upgrade. Splitting is about 5% of a
  load from a snapshot.
- **Loading slots on several threads** is the next large step. The heap and the codes of field names belong to one thread, and
  would have to be merged or shared.

## Result

`bench/compare catch-up`, 12 million keys under 20,000 writes a second, on an otherwise idle 32-core virtual machine. Medians of three
alternating runs, with the range. The first row already has the new heap and no needless wait.

| Commit | Seconds | Longest request, ms | Primary's extra memory |
| --- | --- | --- | --- |
| c2dad88 | 4.3 (3.7-5.1) | 6.3 (4.9-7.9) | 0.6% |
| 0d6ed07 | 3.2 (2.8-3.4) | 4.9 (4.9-5.8) | 0.5% |

A 16.5 GB shard of Tollgate's data, with both of its copies and the load on four cores of an overloaded machine, was in sync 43 to 101 s
after a restart and 148 to 158 s from empty. The loading thread used 33 to 74 s of CPU in the first case and 55 s in the second, and
spent most of the rest waiting for a core. That thread is the bound. [Scale](../docs/scale.md) has the current figures.

## A copy that never caught up

The simulator found a copy that stayed behind for 96 s. It was sent the stream through the same window as the copies that pace the
primary, so under writers that saturated the shard it advanced at exactly their rate. A copy outside the wait set now has four times
the window (b22ca3c). The story `ACopyGainsOnWritersThatSaturateTheShard` fails without that.
