# The data thread syncs the log through io_uring, into space that was zeroed beforehand

**Storage and restarts:** Sync from the data thread, through io_uring.

## The problem

Once `ack-after disk` became the default, every round paid for three syncs. Each woke the log's thread, copied into the page cache, grew
the file, called `fdatasync` and woke the data thread again. At 11,000 operations a second that took a shard from 10,100 operations per
CPU-second to 6,700, and the writes' median from 0.37 ms to 1.28.

## Options

All three rivals write whole pages with `O_DIRECT`, over zeros, so that no metadata changes. They were built in 3521996 and the losers removed in
843655b. The old way is 05bf918.

`bench/compare ROW --keys 50000 --seconds 1.5` on an otherwise idle 32-core AMD EPYC virtual machine with ext4, whose host was busy at times. Three nodes shared its
disk. Medians of three alternating runs, with the range, in thousands of operations per CPU-second. The primary did not yet pace its rounds, and reads still waited for the disks.

| | Old | Log's thread | Blocking write on the data thread | io_uring | `memory` |
| --- | --- | --- | --- | --- | --- |
| 11,000 a second | 6.7 (6.4-6.9) | 6.3 (6.1-6.4) | 10.4 (10.1-12.7) | 9.9 (9.3-10.2) | 10.1 (9.8-10.7) |
| its writes' p50, ms | 1.28 | 1.05 | 1.61 | 0.87 | 0.37 |
| its p99, ms | 1.97 (1.9-7.7) | 1.60 (1.5-1.8) | 2.94 (2.3-14) | 1.65 (1.4-1.7) | 0.69 (0.6-3.3) |
| Flat out on 200 connections | 53 (42-66) | 69 (67-78) | 73 (50-87) | 78 (70-78) | 84 (74-98) |
| Pipelines of 8 | 108 (101-114) | 151 (116-155) | 151 (127-160) | 201 (197-223) | 341 (314-361) |
| One client that waits for each reply | 1.7 | 2.0 | 2.5 | 3.0 | not run |
| its p50, ms | 0.62 | 0.50 | 0.63 | 0.50 | |
| p99 during a snapshot, ms | 2.4 (2.1-8.8) | not run | not run | 1.7 (1.7-2.2) | |
| 11,000 a second on tmpfs | 7.4 (7.4-7.7) | | | 10.3 (9.8-10.7) | |
| its p99, ms | 0.89 (0.9-1.1) | | | 6.7 (0.6-7.2) | |

Two of the three runs on tmpfs had that high p99, and its cause was not traced.

## The choice

io_uring. The write joins the system call that the loop makes anyway, and its end is one more arrival. The blocking write is as cheap at Tollgate's
rate only because a primary that is stuck in it makes fuller rounds. It nearly doubles the median, and a slow disk would stall reads and heartbeats.

The log's thread stays for what may block: making a file, zeroing, blocks over 128 KiB, retries, and all writes where io_uring or `O_DIRECT` is not
to be had. The surprise was that direct writes alone saved no processor time at Tollgate's rate. The hand-offs were the whole cost.

On tmpfs the data thread calls `pwrite` itself, since io_uring would give that to a kernel thread.

## What changed with it

- **There is one kind of write.** Records stay in the ring until they are durable, and a failed write is repeated from there. That removed a
  16 MiB buffer of unsynced blocks. With `memory`, the log is synced every 200 ms, where it was written every 50 ms and synced each second. At one second, a
  story showed that a failing disk was found that much later.
- **Blocks are not padded.** Each write repeats the end of the last page, as the page cache did. Padding would have turned a 100-byte write into 4 KiB of log to compact and load.
- **Zeros are written in line**, by the write that passes the prepared end: room for about 256 more blocks, 2 MiB at most. A pool of whole prepared or
  recycled files needs another thread, renames and 32 MiB for an idle node. That was judged, not timed.
- **A torn tail** is told from damage as before, by the marks in later blocks. Zeros where a synced block should be are a gap.
- **The drills' preloaded library** cannot see io_uring, so it makes the folder refuse `O_DIRECT`. The audit's real file systems and the simulator cover the other path.

Linux's older AIO would work in containers that forbid io_uring. It was not built, because a process that dies with an AIO context tears that down before it closes its
sockets, which would delay every failover.

## File systems

Three nodes on one loop device took 500 serial writes and 16 MB of large ones, on a busy machine. Then they were killed and lost their rings. ext4 and XFS were also shut down without
flushing their journals. Nothing was lost on any.

| File system | Flushes that the device saw | Wake-ups of the primary's helper threads |
| --- | --- | --- |
| ext4, with blocks of 4 and 1 KiB | 1,061 and 1,182 | 0 |
| XFS | 1,211 | 188 |
| Btrfs | 1,754 | 500 |
| ext4 with `data=journal` | 2,852 | 2,110 |
| overlayfs | not counted | 500 |
| tmpfs, ramfs | | 0 |

## A hung disk

One node's ext4 was put on a loop device whose backing file system was then frozen. In twelve hangs, half as a primary, its `PING` took 5 ms at most and no node was declared FAIL.
A serial writer waited 3 s for the primary to be replaced. For the replica to be evicted it waited 4 to 6 s at 7a9b04e, and 2.2 s at 7728578.

ext4 updates a file's time inside the submitting call, which can wait for its journal. That was not seen. If it lasted, `stall-timeout` would end it.

## Votes on the same disk

`bench/failover --shards 180 --racks 7 --keys 100000 --fault kill-rack --repeats 1` put 540 nodes on one disk and asked for 50,000 operations a second. The machine's host was busy, and neither
build kept up, so this shows little. The later commit has changes to failover in it too.

| | Operations a second | The worst shard's outage, s | Seconds that the processors waited for the host |
| --- | --- | --- | --- |
| 05bf918 | 23,700; 29,000; 22,600 | 1.33; 0.57; 1.37 | 99; 11; 141 |
| 19ccbde | 29,500; 35,100; 14,600 | 0.98; 0.57; 2.41 | 96; 46; 316 |
