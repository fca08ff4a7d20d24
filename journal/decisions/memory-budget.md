# One memory budget

**Keys, memory and commands:** One memory budget.

## The problem

Data could take half of a node's memory, so a GB of it in three copies needed 7.6 GB. The other half covered limits that knew nothing of each other, and none counted sockets or the allocator's slack.
`bench/memory` showed that even half was too much: a flood took a node to three times its memory. [The design](../../docs/dev/design-memory.md) describes what replaced them.

## Options

These were weighed on paper. The unmerged draft of 0.3.0 had the third, and the defragmenter's new part comes from it.

| Option | Verdict |
| --- | --- |
| Fixed parts that add up to 20% | Each is too small when it alone is needed, and slack has no limit to set |
| Count every allocation | It misses freed pages, OpenSSL's buffers and the kernel's |
| Measure what is resident, when counters of traffic say so | It needs a hook wherever bytes move, and sees only the sockets that it is told of |
| **Measure before the room can have gone, and ask every descriptor** | Chosen. It knows nothing of its owner, so a gateway uses the same code |

## Figures

The worst node's peak, as a share of 1 GiB that nothing enforced. Each is one run on three cores of a busy machine. Floods have 3,000 clients, or 1,000 in the second column.
At this size the default stays at half; 80% of so little shows the weak spots sooner.

| Strain | 55b1dd88, data at 50% | At 80% | First budget, 80% | With the three fixes below, 80% |
| --- | --- | --- | --- | --- |
| Filled | 55% | 85% | 85% | 85% |
| Churn | 96% | 152% | 95%, 94% | 92% |
| Compaction | 87% | 136% | 94% | |
| Full copy, restart, and a replica that is away | 98% | 149% | 95% | |
| A logger | | | 94% | |
| Clients that read nothing | 291% | 265% | 106%, 153% | 94%, 94%; 96% with TLS |
| Clients that finish no request | 126% | 158% | 106%, 113% | **108%** |
| Huge requests | 104% | 164% | 95% | 94% |
| A gateway with `--memory 1024`, in its worse flood | 186% | 146% | 101% | 93% |

The 108% is a miss. The excess is in receive queues, which senders on the same cores filled faster than the node could close them. The draft shrank receive buffers for this, and found them hard to widen again. That was not repeated.

With TLS for clients and replication, 2 GiB and data at 80%, a compaction peaked at 87%, the unfinished flood at 92%, a full copy and a logger at 93%, and a gateway at 94%.

On a quiet machine, with 4 GiB and values of about 8 KB, three alternating runs gave these. The flood that reads nothing did not end within the new code's 75 s, most of which went into filling.

| Strain | 55b1dd88, data at 50% | The budget, 80% |
| --- | --- | --- |
| Filled | 56% | 86% |
| A full copy under writes | 62% | 91% |
| A restart under writes | 59 to 60% | 89 to 90% |
| 10,000 clients that finish no request | 78 to 84% | 93 to 94%, with no write refused |
| 10,000 clients that read nothing | 119 to 285% | |

Filling took 6.6 to 7.2 ms for each 500 KB, where it had taken 4.8 to 5.4 for a smaller shard. The cause was not looked for.
In 300 seeds of the simulator, with the backlog's limit swinging between a quarter and the whole every 137 ms, none failed.

The default rose to 80% after [a run under a real limit](../runs/real-machines-for-0.3.0.md).

## What went wrong

- **Slack stayed at 7% of the node after churn**, though collections now moved. A stream's index is a library's tree, and each of its nodes kept a slab. Such nodes now come from jemalloc, and slack fell from 77 MB to 10.
  That broke the pace at which deleted values are freed, which had counted only the heap. An existing test caught it.
- **Sockets were asked in turn, 33 ms for 4,096 of them**, and a node writes 100 MB in that time. All are now asked at once when the machine's own total of socket memory has grown.
  One run had 630 MB in sockets, which that lag does not explain. It was not seen again.
- **A replica took 32 MB at a time of replies for its `READONLY` clients.** The primary now owes it an eighth of its room at most. This and the last fix were not measured apart.
- **Releasing part of a huge page freed nothing.** The resident size fell, but the kernel splits such a page only once memory has run out. In a trial, all 200 pages stayed whole, and none did after `MADV_COLD`.
- jemalloc 5.3.0 refuses `cache_oblivious:false`, so blocks of 16 KiB or more keep their extra page. Up to 32 KiB, half a page is now counted as data.
- With stored replies held to their allowance, a session's oldest write was refused too, and only that write can free the others. This was found by reading.

## The bytes of each key

`bench/memory here drivers` loaded 1,306 MB of keys and values. The primary counted 1,625 MB after five seconds of the usual traffic. So with data at 80%, a GB in three copies needs 3 × 1.244 / 0.8 = **4.66 GB**.
That is of the memory that the kernel leaves to programs.

By arithmetic, the 89 bytes that a driver and a trip add to their 365 are mostly three places in tables (33), a map cell's order (24), and rounding (about 20).
Blocks in steps of 8 bytes (`prototypes/eight-byte-blocks.patch`) gave 1,590 MB, or 4.56 GB. But small items then straddle cache lines, and tables must read keys at every second split.
In the best of six alternating runs of `keyspace_speed`, loading was 13 to 18% slower, and a huge hash's snapshot took 73 ns a field, not 41. That was not worth 2%.
