# A batch goes to a shared-memory ring before it is acknowledged, and is not synced

**Storage and restarts:** Write each batch to shared memory first.

## The problem

After `kill -9` of every node, each acknowledged write must still exist. So a batch must be outside the process
before its acknowledgement leaves, on all three copies, on the data thread.

## Options

1. **A plain write** to the log file. Simple, and needs no tmpfs. Built for timing in 8e7e3ad, as the write and a
   sync each second with no recovery, and removed in e2aebe7.
2. **A ring** in shared memory, which another thread drains every 50 ms.
3. **The ring, and a sync** before each acknowledgement: `ack-after disk`.

`bench/compare --seconds 2 --keys 100000` at 10f59ce, on an otherwise idle 32-core virtual machine whose three nodes
shared one virtual disk. Medians of three alternating runs, with the range.

| | Ring | Plain write | Ring and sync |
| --- | --- | --- | --- |
| Tollgate at 11,000/s, per CPU-second | 10,070 (9,722-10,698) | 9,928 (9,350-10,085) | 6,674 (6,528-6,858) |
| its p99, ms | 0.63 (0.61-0.68) | 4.67 (2.59-13.7) | 1.77 (1.68-1.87) |
| Tollgate flat out, per CPU-second | 72,600 (64,800-73,200) | not run | 47,200 (47,000-47,300) |
| SET, pipeline of 32, per CPU-second | 487,000 (474,000-501,000) | 440,000 (429,000-470,000) | not run |

An earlier three runs, with one round in flight, gave 268,000 for pipelined SET with syncs against 404,000 without.

## The choice

The ring. The guess was that it would win on CPU, and at Tollgate's rate it does not: one more system call is
lost among the wake-ups. It wins on the tail, by a factor of seven. Presumably a write to a file waits while that file
is being synced; the cause was not traced.

The ring also proves something that a file cannot. A log alone cannot show that it is not an older copy of
itself. A ring that survived says exactly where the log must reach.

Syncing is not the default. It costs a third of the operations per CPU-second and nearly triples p99, on a disk
that syncs in well under a millisecond, and it ties every reply to the slowest of three disks. `WAITAOF` buys
the same for the writes that need it.

Measured again at 17db333, on a disk that other work was using, syncing cost 24 to 30% of the operations per
CPU-second at Tollgate's rate, and p99 was over 5 ms. So the default stayed.

That was reversed later. A power cut to one site stopped all 180 shards until a person accepted a loss, and with syncs they lost nothing and served again in 4.6 s.
`disk` is now the default, and [syncing became cheaper](syncing-without-a-thread.md).

## A bug that the ring brought

A dead run's ring is told from a live one's by its lock. The lock was taken on the description that was mapped,
so it lasted until the kernel had freed the dead process's memory. A node restarted 14 ms after a kill did not
take up its own ring, and a test that counts rings noticed. The lock now has a description of its own.
