# What a round costs in pipelines of 8

**Replication and the request's path:** What a round costs in pipelines of 8.

## The problem

The aim was twice Valkey's operations per CPU-second with small values, and 1.1 times with values of 80 B to 32 KB. Valkey has two asynchronous replicas and no files. Release 0.2.1 had also lost 11% against 0.2.0.
Only Tollgate's mix meets the aim.

All figures are from `bench/compare ROW --keys 100000` on a quiet 32-core AMD EPYC virtual machine, in thousands of operations per CPU-second. Each cell has all three alternating runs.

| Row | 0.2.0 | 0.2.1 | 55b1dd88 | Valkey 9.1 | Times Valkey |
| --- | --- | --- | --- | --- | --- |
| `tollgate-p8` | 253, 233, 237 | 207, 186, 178 | 200, 184, 199 | 85, 87, 78 | 2.3 |
| `counters-p8` | 245, 287, 275 | 201, 230, 250 | 198, 217, 210 | 136, 133, 144 | 1.5 |
| `cache-p8` | 315, 277, 264 | 270, 254, 252 | 221, 238, 238 | 253, 280, 253 | 0.94 |
| `values-mixed-p8` | 85, 74, 90 | 81, 73, 91 | 79, 75, 83 | 119, 105, 131 | 0.66 |

## Where the 11% went

It went to `IOSQE_ASYNC`, which [keeps a hung journal off the data thread](../bugs/storage/hung-journal-stops-reads.md). Each sync now wakes a kernel thread on each copy. Those threads are 15% of a profile, and a replica sleeps 15 times
for 1,000 operations where it slept under 10 times. Without the flag `cache-p8` gains 7 to 16%. The flag stays: ext4 updates the file's time on the submitting thread, and leaving the flag off only within one tick of that clock would make the stall rarer, not impossible.

Since 0.2.1, the medians moved by +7%, -9%, -6% and -2%. Only for `cache-p8` are the ranges apart. No one function stands out in its profile, and that loss was not traced.

## The roofline

In `cache-p8` Valkey spends 4.0 µs on an operation, so the aim allows 2.0. Our primary alone spends 2.3 even with half as many rounds, and each replica 0.46. With mixed sizes Valkey's primary spends 5.0 µs and each replica 1.6,
and ours move the same bytes through the same sockets into the same number of items. So free disks would give about 1.0 times Valkey. No copy in user space is over 2.5% of the profile, and the checksum is 1.7%.

## What was tried

These are [switches](../prototypes/round-cost-switches.patch) on 36a56584. Each figure for `cache-p8` is the mean of two runs.

| `cache-p8` | Per CPU-second | Thousands a second | Rounds for 1,000 operations |
| --- | --- | --- | --- |
| As it was | 232, 217, 220 | 368, 347, 355 | 5.7 |
| Without `IOSQE_ASYNC` | 254, 232, 255 | 369, 333, 367 | 5.8 |
| A replica encrypts into its ring only for urgent rounds | 232, 214, 209 | 363, 346, 335 | 6.0 |
| A round waits 150 µs for the clients that the last one released | 227, 209, 207 | 320, 298, 310 | 5.4 |
| That, and a few readers do not hurry a round | 319, 309, 314 | 319, 306, 313 | 3.0 |

The runs with mixed sizes came after 6 s of load, so that logs had been compacted. A third series is left out, because the host took the processors away during it.

| `values-mixed-p8` | Per CPU-second | Thousands a second | p99, ms |
| --- | --- | --- | --- |
| Valkey | 126, 135 | 201, 219 | 2.9, 2.8 |
| 0.2.1 | 75, 80 | 110, 113 | 10.4, 13.6 |
| With [spares](writing-less-to-the-disk.md) | 80, 87 | 132, 145 | 4.9, 4.4 |
| And large blocks through io_uring | 82, 89 | 124, 129 | 5.6, 5.1 |
| And less encrypting | 75, 80 | 108, 118 | 5.8, 5.6 |
| And rounds of up to 2 MiB that wait for their clients | 85, 101 | 100, 116 | 6.9, 5.8 |

## The choice

Fewer rounds are the only large gain, and they cost throughput, since the primary then runs no commands during a sync. So that is the setting `gather-pipelines`, which is off. Unlike the prototype, it lets a read wait 2 ms at most.
Large blocks through io_uring gained 2% and cost 8% of the throughput, and were not kept. Less encrypting was a wrong guess: the profile gave it 3%, and it gained nothing.

The setting as built, in three alternating runs of 1.5 s, which is too short for spares:

| Row | Off | On | Valkey | Times Valkey, off and on | Throughput when on |
| --- | --- | --- | --- | --- | --- |
| `tollgate-p8` | 193, 183, 194 | 248, 199, 218 | 76, 63, 67 | 2.9, 3.3 | -20% |
| `counters-p8` | 206, 187, 223 | 257, 221, 238 | 137, 121, 140 | 1.5, 1.7 | -18% |
| `sessions-p8` | 194, 169, 204 | 248, 208, 229 | 161, 131, 150 | 1.3, 1.5 | -14% |
| `cache-p8` | 200, 177, 206 | 298, 269, 294 | 216, 182, 224 | 0.93, 1.4 | -9% |
| `values-mixed-p8` | 67, 64, 76 | 80, 65, 76 | 117, 108, 120 | 0.57, 0.65 | +2% |
| `gateway-tollgate-p8` | 110, 97, 106 | 119, 102, 109 | 68, 69, 85 | 1.5, 1.6 | 0% |
