# A copy loads on one thread, with the waiting moved off it

**Storage and restarts:** Load on one thread, and move the waiting off it.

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
- **Loading slots on several threads** was not built. The heap and the codes of field names belong to one thread, and would have to
  be merged or shared. It would not help a node that comes back empty, since its primary's one thread was 97% busy too. Nor would it
  help a rack's return, when every core of a machine already has a node that is loading.
- **Touching huge pages on five threads** (80b82d5, removed in e1231bd). On a busy virtual machine a gigabyte's first touch took
  3.7 to 4.6 s on one thread and 2.0 to 2.5 on four, and the helpers kept a loaded heap almost wholly on huge pages, where 65 to 95% had been. But on an idle machine
  five alternating runs of `catch-up` showed no gain: 3.6 s (2.7-4.2) with them and 3.5 (3.3-3.9) without. With three nodes on five cores, the longest request
  rose from about 9 ms to 15.

## Result

`bench/compare catch-up`, 12 million keys under 20,000 writes a second, on an otherwise idle 32-core virtual machine. Medians of three
alternating runs, with the range. The first row already has the new heap and no needless wait.

| Commit | Seconds | Longest request, ms | Primary's extra memory |
| --- | --- | --- | --- |
| c2dad88 | 4.3 (3.7-5.1) | 6.3 (4.9-7.9) | 0.6% |
| 0d6ed07 | 3.2 (2.8-3.4) | 4.9 (4.9-5.8) | 0.5% |

Five later runs at e1231bd gave 3.5 s (3.3-3.9), 5.2 ms (4.1-7.6) and 0.7%, so the aim of 5 ms is not reliably met. The slow requests are spread
over the whole catch-up, not gathered at its start or at the admission. The primary's thread never sleeps then, and a request needs two or three of its turns, each
with a piece of 128 KiB.

## At 17 GB

`bench/large-shard` at f16cd75, with three nodes and the load on five cores of a busy machine, took 42 s to load a snapshot, 54 and 81 s
from empty, and 94 and 102 s to replay the same data from a log. The loading thread was never idle, and its profile was flat but for three things.

| Cost | Share | Remedy |
| --- | --- | --- |
| Packing hashes | a quarter of a snapshot's load | The packer's state stays in registers (c5c93ac). The first try was a third slower, because GCC made the inlined copy a `rep movsq` again |
| Writing an item to a fresh block, and reading its header back | a tenth | The heap fetches fresh blocks two ahead (c5c93ac) |
| Finding the segment of a large table, one miss at a time | a sixth of a log's replay | The prefetcher takes each link for a whole batch (7b91419) |

On the busy machine the first two took the thread's time for 0.8 GB from 1.7 s (1.2-2.0) to 1.1 (1.0-1.4), in six alternating runs. On an idle machine, three
alternating runs of 2c21f90 and 3283e38 with 1.5 GB were less clear: 4.2 s (3.4-4.4) against 3.6 (3.0-4.4) from empty, and 4.6 (4.2-4.6) against 4.2 (3.9-4.8) from a log.
Those ranges overlap, so the gain is likely and not proven. [Performance](../../docs/dev/performance.md#one-large-shard) has the current figures.

A large shard's p99 starts high and falls: in one run from 1.0 ms just after the load to 0.4 ms six minutes later, though the machine also grew
quieter. A new primary's profile shows it sorting map cells as each is first searched. That was left as it is.

## A copy that never caught up

The simulator found a copy that stayed behind for 96 s. It was sent the stream through the same window as the copies that pace the
primary, so under writers that saturated the shard it advanced at exactly their rate. A copy outside the wait set now has four times
the window (b22ca3c). The story `ACopyGainsOnWritersThatSaturateTheShard` fails without that.
