# The log is written over its own old files, in physical sectors

**Storage and restarts:** The log is written over its own old files, in physical sectors.

## The problem

At 11,000 operations a second a node wrote up to 1 TB a day for 68 GB of changes. Three things made that up.

| Part | Size |
| --- | --- |
| The log | One 4 KiB page for each sync, of which about an eighth is data |
| Zeros ahead of the log | The same again |
| Snapshots | Up to 8 MB of data a second, before compression |

The roofline is one physical sector for each sync, since fewer syncs would cost latency. So with sectors of 4 KiB, half is the most that the log can save.

## What was built

**Spares.** A compaction renames the segments that it replaces, and new segments are written over them. [File formats](../../docs/dev/file-formats.md#spares) has the rules.

**Physical sectors.** A write is padded to the disk's `minimum_io_size`, if the file system also says that it writes that little directly. An earlier draft rewrote the last synced sector and did not pad.
That is [the torn write](../bugs/storage/torn-write-harms-synced-ones.md) again, and `models/segment.pml` loses a synced block with `BREAK_N2_SHARED_SECTOR`. The retry of a short write went through the page cache, which would have had the same fault with small sectors, so it is now direct.

**A budget of 3 MB of snapshot a second,** in place of [8](when-to-compact.md). Otherwise snapshots alone would be most of what a disk with small sectors gets. A restart replays up to a third of the data's size in changes, where it replayed an eighth.
The limits on the log's size in its files are as before.

## What old bytes in a file can do

| Hazard | Answer |
| --- | --- |
| An old block has a sound checksum | Its position and its mark lie before the segment's start, so it neither continues the log nor proves a gap. No new format or salt is needed |
| The reader took a sound block that was out of its place, and forgot its mark | A lost block could then pass for a torn tail. Every mark now counts |
| A cursor had read old blocks ahead, and then walked through all of them | It opens the segment again at the first block that is out of its place |
| Every log now looks frayed after a power cut, so a shard's only copy would need an operator (F4) | A copy uses spares only while two are in sync, and moves to a new file when it is left alone. A power cut in the milliseconds between needs `recover`, as a torn write does |
| A power cut undoes the renaming | The folder is synced before a spare is used |
| Spares hold space and deleted values | They expire, give way to compaction's needs, and go at `BGSAVE` |

Two other answers to the frayed end were not built. An end mark after each write would double the bytes. A hash of the next old sector in each block would need every spare to be read first.

## Tests

`models/segment.pml`; the stories for `N2_stale_block` and `F4_blank_end`; `RecyclingTest` in `tests/unit/storage/store_test.cpp`; and the drill `busy-power-cut`, whose drives have 512-byte sectors and whose nodes had over 60 spares between them.

## Figures

`bench/compare disk-bytes --keys 250000` counts all that a node's process writes over whole cycles of compaction. Each figure is one run, with both releases at once on an overloaded machine.
Syncs were therefore fewer than usual, and snapshots a larger share.

| Physical sectors | 0.2.1, bytes for an operation | 36a56584 | Share | Aim |
| --- | --- | --- | --- | --- |
| 4 KiB | 710 | 391 | 0.55 | 0.5, missed |
| 512 bytes, on a loop device | 293 | 115 | 0.39 | 0.3, missed |

No two of this release's 13 compactions in those runs were seen to overlap. Two of 0.2.1's 15 were.

On a quiet 32-core AMD EPYC virtual machine with sectors of 4 KiB, one run with `--keys 200000 --seconds 110` gave 1,104 bytes for 0.2.1 and 637 now. That is 0.58, so the aim is missed there too.
The median latency was 1.05 and 1.07 ms, and neither release's compactions overlapped.
