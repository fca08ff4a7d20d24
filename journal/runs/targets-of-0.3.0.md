# The targets of 0.3.0, and their results

Each result names its build. A build marked "about" is the commit that recorded the figure. Unless a row says that it ran on real machines, it ran on one virtual machine with 32 AMD EPYC cores.
[Performance](../../docs/dev/performance.md) has the commands of the closing runs, which are those of 645bae76 and 70298f7e. [The real machines](real-machines-for-0.3.0.md) were virtual too, and noisy.

## Groundwork

| Measure | Target | Result | Outcome, and the cause of a miss |
| --- | --- | --- | --- |
| A cold build's processor time | 15 minutes | 24.9 minutes, in 95 s (70298f7e). It was [14.0 minutes](../decisions/groundwork-of-0.3.0.md), in 60 s (about 01a45114) | **Missed.** The code has grown since, and the two machines may differ. Not traced |
| CI | Under 20 minutes | 25.4 minutes beside other work (645bae76), and 19.0 on a quiet machine before the last features (e32306d6) | **Missed.** The standby, caching and the history added tests, and each runs three times |
| The operator's pages, without the command reference | 25,000 words | 28,600 by `wc -w`, which also counts the bars of tables (b4ed5661). They had 21,000 at 01a45114 | **Missed.** The release's features were described after the cut |

## Full-size shards

All rows ran under 11,000 checked ops/s with varied values. The targets were for 4 GB and for 17 GB. **No run held three copies of 17 GB,** since no disk had the room.

| Measure | Target | Result | Outcome, and the cause of a miss |
| --- | --- | --- | --- |
| Writes stop after a second copy dies | 1 s | 0.04 s at 4 GB, and 0.34 s when both replicas die at once (70298f7e). 383 ms at 12 GB on real machines (f099fc9f) | Met |
| Loading a node on four cores | 1 GB/s, or 80% of the disk | 0.89 GB/s at 4 GB (70298f7e). 1.00 GB/s at 17 GB (about 8154283a) | **Missed** at 4 GB, where the four cores were 87% busy. Not traced further |
| From a restart after a power cut to the first write | 2 s a GB | 1.2 at 4 GB (70298f7e). 1.8, 2.0 and 5.0 at 12 GB on real machines (f099fc9f) | **Missed** by one shard on real machines. It waited for a copy on a machine that loaded three times as slowly |
| An urgent full copy | 0.5 GB/s, or 80% of the link | 0.54 at 4 GB (70298f7e). 0.16 at 12 GB on real machines (f099fc9f) | Met on one machine, and **missed** on real ones. The receiver's data thread was full there, mostly in the kernel. Not traced further |
| Resharding | 0.3 GB/s | 0.19 at 4 GB (70298f7e) | **Missed.** Not traced |
| Backup | 0.3 GB/s | 0.23 at 4 GB (70298f7e) | **Missed.** Not traced |
| Restore | 0.3 GB/s | 0.15 at 4 GB (70298f7e) | **Missed.** [One thread applies the entries](../decisions/restore-to-a-moment.md), at 0.4 GB/s at best, and the trial reading comes on top |
| Clients' p99 while copies that are not urgent fill a machine | Twice the calm figure | 4.3 times, and 2.5 times on 1 Gbit/s (before 55b1dd88) | **Missed.** [Not traced](../decisions/bulk-pacing.md). A slower pace did not cure it |
| A node returns after a planned stop, or after 15 minutes | It catches up from the log | It did after 15 minutes, in 8.5 s at 0.5 GB (about 894704fb) | Met, at that size |
| A rolling upgrade of seven racks at 17 GB | 5 minutes, no error, no full copy | At 4 GB, a rolling restart took 15 s with no full copy (70298f7e). At 12 GB on real machines, a rolling restart took 290 s with no error, and three full copies began (f099fc9f) | **Missed.** One slow machine took 107 s, and was dropped as slow three times |

## Overload and gateways

| Measure | Target | Result | Outcome, and the cause of a miss |
| --- | --- | --- | --- |
| Answers in time, as a share of capacity: cheap requests | 0.9 | 0.72 to 1.01 in four floods (70298f7e) | **Missed.** [Traced in part](../decisions/shedding-on-evidence.md) |
| The same for costly requests | 0.9 | 0.93 to 0.97 in four floods (70298f7e) | Met |
| The same for large requests | 0.9 | 0.75 to 0.92 in four floods (70298f7e) | **Missed.** This flood's writes repeat anyway, so it is [only set aside](../decisions/shedding-on-evidence.md), and not shed. Not traced further |
| Back to normal after the overload | 2 s | 0 to 1.9 s in twelve floods (70298f7e) | Met in these runs. An earlier build twice took over 4 s |
| Other shards, while one is flooded | They do not notice | A p99 of 9 and 13 ms (before 55b1dd88) | Met |
| Another user's fare holds on the flooded shard | A p99 of 20 ms, and none fails | 15 to 65 ms, and none failed (70298f7e) | **Missed** in eight of twelve floods. Not traced |
| A light client that shares the flood's login | None fails | None failed in seven floods (before e32306d6) | Met |
| 15,000 TLS clients that redial after 2 s | As soon as patient ones, with connected clients' p99 under 20 ms | 6.8 s against 6.6, with a p99 of 21 ms, in one run (70298f7e) | **Missed** narrowly. Not traced |
| 15,000 plain clients | 2.5 s | 2.27 to 2.37 s (70298f7e) | Met |
| One gateway before 24 shards, as a share of the direct rate | 0.8 | 0.48 to 0.51 (70298f7e). It was 0.56 to 0.59 (before 55b1dd88) | **Missed.** The gateway's [one main thread](../decisions/io-threads.md) takes 3.5 µs for each request, and its I/O threads take cores from the nodes. The fall is not traced |
| One hot shard, over Valkey with four I/O threads | 2 | 2.00, 1.62 and 1.77 (70298f7e) | **Missed** in two runs of three. Not traced |
| What a gateway's writes cost the nodes, over direct ones | 1.15 | 0.70 to 1.01 (about 62628f81) | Met |
| 2,000,000 ops/s and 60,000 connections through gateways, with racks killed, paused and cut off | No failed or repeated request | None was repeated. 859 of 480 million timed out in ten kills and pauses, and 289,919 in five cuts (645bae76) | **Missed.** 286,419 were on one shard, whose [new primary was starved](real-machines-for-0.3.0.md#6-tollgates-peak-on-the-code-of-the-release). The 859 were on the hottest shard, with 49,000 ops/s. The rest is not traced |
| Replacing a gateway | No error | None in two runs with 60,000 connections at 40,000 ops/s (before 55b1dd88) | Met at that rate. On nearly full cores, [some runs had timeouts](../decisions/gateway-take-over.md) |

## Racks and zones

Figures are the worst shard's write outage for the prober, in the worst of five faults unless the row says otherwise.

| Measure | Target | Result | Outcome, and the cause of a miss |
| --- | --- | --- | --- |
| 540 nodes on one machine: a rack killed | 0.14 s | 0.169 s (645bae76) | **Missed.** The cores are the limit: the failover takes [over ten times the least work](../decisions/rounds-through-a-coordinator.md), since each bulletin wakes two threads of every node |
| A rack frozen | 0.2 s | 0.258 s (645bae76) | **Missed.** The same work follows the wait for silence |
| A zone frozen | 0.24 s | 0.450 s (645bae76) | **Missed.** It takes half as much processor time again as a rack. The spread, from 0.255 s, is not traced |
| One host frozen | 0.28 s | 0.524 s (645bae76) | **Missed.** The waits of 300 and 180 ms, which guard against false FAILs, were not shortened |
| 1,500 nodes on one machine: a rack killed | 0.7 s | 1.04 s in one run (70298f7e). It was 0.56 and 0.57 s (before e32306d6) | **Missed.** The cores were full before the fault. Not traced further |
| 560 nodes on real machines: killed | 0.2 s | 0.425 s (a0c52f33). 119f35b took 0.242 s, as the worse of two | **Missed.** Noisy hosts' copies had just been dropped, and lone heirs waited 300 ms. That wait has since gone, and the row was not run again |
| The same, paused | 0.3 s | 0.344 s (a0c52f33) | **Missed.** The gap with no fault was 0.248 s. Not traced further |
| 1,540 nodes on real machines: killed; paused | 0.35; 0.4 s | 1.74; 1.73 s (b57b10e3). On other machines, 0.98; 0.66 s (a0c52f33) | **Missed.** Starved hosts' copies were dropped about ten times a second, and the [renewals of the roll](../decisions/a-zones-loss-on-real-servers.md) that followed held up three of the ten faults. The rest is not traced |
| The same, a zone | 0.6 s | 3.2, 3.0 and 7.9 s (b57b10e3) | **Missed.** [The survivors were a bare majority](../decisions/a-zones-loss-on-real-servers.md), and lone copies waited for spares, probably of the lost zone. Both have cures that were not run at that size |
| 540 nodes at 2,000,000 ops/s: killed; paused; cut off | 0.3; 0.4; 0.6 s | 1.01; 1.24; 4.86 s (645bae76). With no fault, 0.2 to 0.5 s | **Missed,** and worse than the 0.48, 0.64 and 1.9 s of b6095a8 with direct clients on other machines. Copies on uneven hosts were dropped once a second, so shards were left with one copy. The worst cut is that starved primary |
| After 2 s with no processor time | 0.3 s, with no false FAIL and no healthy copy dropped | 34 to 54 ms in three faults at 540 nodes, with no FAIL and no drop (70298f7e) | Met |
| A failover after nodes have changed address | As any other | [0.3 s](../bugs/tools/stale-names.md), in one run of 60 nodes (before e32306d6) | Met, at that size |
| A further machine's loss after a zone's, with spares | 1 s | 1.43 and 1.17 s at the peak, as the worst of all shards in the next 32 s (645bae76) | **Missed.** Shards that it did not touch stalled as long. Not traced |
| The scorecard of sick machines | No row is worse | [64 of 450 rows are better, and at least 8 are worse](../decisions/judging-health-from-one-table.md), in the simulator (before e32306d6) | **Missed.** Most of the extra drops come from the unchanged rule for silence. Not traced further |

## Fewer machines

| Measure | Target | Result | Outcome, and the cause of a miss |
| --- | --- | --- | --- |
| The share of a node's memory that may hold data | 80%, from 4 GB | 80% is the default | Met |
| Memory to buy for each GB in three copies | 4.7 GB | [4.66 GB](../decisions/memory-budget.md) (about 6a9fdf9c) | Met |
| A full node's peak | Within its limit | 98.5% of real machines of 4 GiB, and nothing was killed (before e32306d6) | Met, but a flood of clients gave others `OOM`. A node of 1 GiB that was set to 80% reached 108% |
| Bytes written for each operation, as a share of 0.2.1's: sectors of 4 KiB; of 512 bytes | 0.5; 0.3 | 0.58; 0.39 (about f42e9dce; 36a56584) | **Missed.** [Each sync takes a whole sector](../decisions/writing-less-to-the-disk.md), so with 4 KiB the log can save half at most, and snapshots come on top |
| Copies of one shard that compact at once | One | No two of 22 compactions overlapped (the same runs) | Met |
| Operations per CPU-second over Valkey, small values in pipelines of 8 | 2 in each mix | Tollgate's 2.8, scripts 2.2, counters 1.5, sessions 1.2, read-heavy 1.1, cache 0.87 (645bae76) | **Missed** in four of six. Every read takes a round of the replicas, and each sync wakes a kernel thread. In the cache mix [the primary alone](../decisions/cost-of-a-round.md) spends more than the target allows |
| The same with values of 80 B to 32 KB | 1.1 | 0.57 (645bae76) | **Missed.** The same bytes cross the same sockets as in Valkey, so even free disks would give about 1.0 |

Beside 119f35b, 645bae76 does 6 to 9% fewer operations per CPU-second in the three rows whose ranges are apart: `steady`, `cache-p8` and `values-mixed-p8`. A calm cluster of 540 nodes takes 22% more processor time. Neither is traced.

## Backups and the standby

[The standby's figures](../decisions/standby.md) are from three runs with one small shard and 60 ms between the clusters, shortly before 645bae76.

| Measure | Target | Result | Outcome, and the cause of a miss |
| --- | --- | --- | --- |
| A following backup's lag | 1 s | 0.74 s at worst (before e32306d6) | Met |
| The standby's lag, and the wait of `WAITSTANDBY`, at p99 | 90 ms | 70 to 75 ms; 68 to 78 ms | Met. A run on three busy cores gave 111 and 100 ms |
| The lag after a failover on either side | Usual again in 2 s | 0.35 to 0.49 s | Met |
| Writes stop for a planned promotion; a forced one takes | 2 s; 5 s | 0.14 to 0.22 s; 1.0 s | Met |
| The source's p99 and processor time with a standby | 15% more at most | 10% and 7% at the median of nine pairs; 16% and 15.5% at worst | Met at the median, and **missed** in the worst pairs. Not traced |
| The same with a following backup | 15% more at most | The p99 was level, and the primary took 3 to 4% more (before e32306d6) | Met |
