# The keyspace has its own heap, on huge pages, and moves keys to close its gaps

**Keys, memory and commands:** Give the keyspace a heap that closes its gaps.

## The problem

On jemalloc a string key cost 150 resident bytes when fresh and 170 after churn, against a goal of 145, while the
node's own count stayed at 140. Freed places in slabs stayed resident, and a shard that lost most of its keys at random
gave nothing back. Separately, profiles of pipelined rows put 20 to 50% of all time in a few loads and prefetches,
each waiting for a nested page walk.

## Options

| Option | Result |
| --- | --- |
| A smaller thread cache | 152 to 158 bytes after churn, and slower deletion ([bytes per key](bytes-per-key.md)) |
| Huge pages for all of jemalloc | Tried twice. The data thread takes each first touch, which in a virtual machine means 512 faults in the host: pauses of 9 to 20 ms, and up to 280 ms in a catch-up |
| Asking jemalloc which blocks to move | Not built. Its query is marked experimental, the unit tests do not link jemalloc, and it would not help with first touches |
| A log-structured store | Not built. An overwrite is in place today, and would become an allocation and a later copy |
| Slabs of our own (176fff2) | Chosen. Every free in the keyspace already states its size, so a block needs no header |

## The design

Blocks of up to 8 KiB come from 64 KiB slabs, 32 to a huge page. There are eight sizes to each doubling, where jemalloc
has four, which alone took a small hash from 183 bytes to 166.

**Another thread touches each huge page first.** It stays one page ahead, and up to 32 during a load. If none is ready,
the data thread takes small pages and does not wait. The first 4 MiB are always small, so an idle node stays small.

**Evacuation is planned so that it cannot grow the heap.** The obvious rule, to empty every sparse slab, doubles the
memory first: the walk meets keys in hash order, so no slab is free until the end. Instead the plan counts each size's
vacant blocks and picks only as many slabs, from the last, as those can take in. Whole chunks are picked the same way,
against idle slabs. So no more bytes move than are freed.

**The walk goes through the tables, not the slabs**, because only a table knows where an item's pointer is. Members of
large collections do not move. A slab that they pin is marked, and the next pass fills it instead of emptying it.

## Figures

Resident bytes for each of a million keys, fresh and after churn, one run each. About 9 MB of that is fixed: receive
buffers, the backlog, and the page that is kept ready.

| | jemalloc | Own heap |
| --- | --- | --- |
| String | 150, 170 | 148, 149 |
| With a deadline | 150, 173 | 148, 149 |
| Hash of ten fields | 183, 202 | 166, 166 |

Nanoseconds an operation from `keyspace_speed 4000000 91`, two runs each on a busy machine, with huge pages turned off
by `prctl` for the first column:

| | Small pages | Huge pages |
| --- | --- | --- |
| Read, prefetched | 237, 340 | 189, 203 |
| Read, alone | 591, 786 | 457, 467 |
| Apply a write | 454, 288 | 309, 197 |

Through sockets that gain is hard to see. The first side-by-side run gave 1,367,000 pipelined GETs per CPU-second against
1,464,000 before, with ranges that overlap almost wholly, and 341,000 SETs against 313,000.

## What went wrong

- The first walk ran every millisecond and asked a hash set about every pointer. After a load it took 7 to 10% of all
  time, to win 2 MB. A bitmap now answers first, and steps are 8 ms apart unless an eighth of the heap is waste.
- Releasing idle slabs from a huge page is undone by the kernel, which fills the gap to make the page whole again. Such
  a chunk is marked as small pages for good. This was read in the kernel's documentation, not seen.
- **Freeing did not keep pace.** A turn freed 512 blocks of deleted values, however many it had discarded. A profile of `sets-whole-large`,
  which had fallen to the peer's rate, showed clearing fresh pages at the top. A client that kept replacing one set of 5,000 members left
  800 MB on each copy in 4 s. A turn now frees as much as the heap grew by (e357666), and the same run leaves 0.3 MB.
- With three million keys, churn left 144.2 bytes a key in most runs and up to 149 in a few. The guess was a campaign that ended early, and
  halving the tolerated waste was tried. It gave 143.5, and the outliers stayed. Watching for longer showed memory rise again after the
  heap had settled, probably from the buffers of a compaction that its budget had delayed. The tolerance is as it was.
- Popping a cold free list is a sixth of rebuilding a large sorted set. Prefetching the next block changed nothing, and was removed.

## The price

About 600 lines, a thread, and 2 MB kept ready. Nobody may hold a pointer to a small item from one turn to the next.
AddressSanitizer sees use after free through poisoning, but not an overrun into the next live block.
