# What only real machines could say about 0.3.0

Each question was written here before its machines were borrowed.

## 1. Shards of 17 GB

One machine showed a second death costing under a second at 4 GB, but its disk cannot hold three copies of 17 GB and a spare, and its copies share one disk and cross no network. **With one node of 17 GB on each machine, how long do writes stop when a rack and then a second copy die? How long do a restart after a power cut and a rolling restart of seven racks take?**

The smallest cluster for that has twelve servers of the largest size, which is 8 cores and 32 GiB, for three shards and three spares in seven racks, and two generators.

The build was f099fc9f. The machines are virtual, differ in speed by a factor of two or more, and are joined by a software tunnel with a round trip of 3 ms. Each had 24 GB of free disk, and that set the size: **the shards reached 12 GB of keys and values, or 12.8 GiB of memory, and then refused writes for lack of disk.** Each figure is one run, under 11,000 checked ops/s a shard. No write was lost, and no answer was wrong.

| | Result | Target |
| --- | --- | --- |
| A rack is killed | Writes stop for 83 ms | |
| 8 s later, the primary of a shard that had lost a replica is killed | Writes stop for 383 ms | 1 s |
| The urgent full copy that follows | 76 s, or 0.16 GB/s. The p99 of writes was 14 to 20 ms during it, and 23 ms before the faults | 0.5 GB/s: **missed** |
| From a restart after every node was killed, with rings and caches dropped, to each shard's take-over | 21, 24 and 60 s, or 1.8, 2.0 and 5.0 s a GB | 2 s a GB: **missed** by one shard |
| A rolling restart of seven racks on the same build, two of which held only spares | 290 s, with no failed request, and no gap in writes over 84 ms. Three full copies began and were called off | 5 minutes at 17 GB with no full copy: **missed** |

The load ended just before the slowest shard was back from the restart, so that shard's keys were not read back in that run.

- **One slow machine set the last two rows.** It loaded in 60 s where the others took 15 to 24, and its rack took 107 s of the rolling restart. After a power cut, a shard waits for a copy that is still loading, since that copy's log is better evidence than two trusted ones. That rule stays. The same machine answered in 17 ms where its peer took 4, so it was dropped as slow three times, and each time a spare began a full copy that was thrown away when the machine was admitted again.
- **The receiver's data thread was full during copies,** with 60% of its time in the kernel, much of it waking other threads, and 19% in `memmove`. The cause was not traced. The link's own speed was not measured.
- **A disk counts as full early.** A node wants room for 1.25 times its uncompressed data, though its snapshots took half of that, and it does not count what a running snapshot has already written. So writes were refused with 10 to 16 GB free. The manual asks for four times `maxmemory`, and these machines had twice their data.

## 2. A rack's loss at 560 and 1,540 nodes

An earlier prototype won on one machine and lost on real ones, and 1,500 nodes saturate one machine's 32 cores in a failover. **With 20 nodes on each four-core server, what does the loss of a rack or a zone cost with the coordinator? And how long do healthy hosts stall?** The second answer decides whether the wait for one silent host may be shortened.

That takes 28 servers, and then 77, with two generators and an observer.

The build was a0c52f33. The machines were noisy: their hosts stole a median of 7 to 12% of their time, and over half from the worst. The figures are the prober's longest gap between two writes to a shard, in ms, with faults 16 s apart.

| Nodes, and other load | Build | With no fault | A rack killed | A rack paused | Other |
| --- | --- | --- | --- | --- | --- |
| 560, 20,000 ops/s | a0c52f33 | 248 | 421, 425, 305, 273, 253 | 317, 303, 344, 303, 285 | One host paused: 560 |
| The same machines, two minutes later | 119f35b | 213 | 224, 242 | 421, 433 | |
| 1,540, 4,000 ops/s | a0c52f33 | 639 | 707, 944, 638, 978, 643 | 663, 505, at most 640, 433, at most 437 | |
| The targets | | | 200; 350 | 300; 400 | |

**Every target was missed, and at 560 nodes a killed rack cost no less than with 119f35b.** A paused rack cost a quarter less. At 1,540 nodes the prober's own machine had a round trip of 21 to 41 ms, so the gap with no fault is as long as many of the faults'.

- **Noisy hosts were dropped as slow without end:** about two copies a second at 560 nodes, and six to nine at 1,540. Each drop and each return is a round of all the voters.
- **The two worst kills at 560 nodes** were of shards whose other replica had just been dropped in that way. Their heirs waited 300 ms before they took over alone.
- **Hosts' stalls were short.** In 10 machine-hours, the longest was 98 ms on one core, and 83 ms on two at once.
- **The run with three zones had no clients,** since `create` took 22 s and the generators had started before it ended. The last take-over came 524 and 892 ms after a zone was paused. The third zone then held 479 of the 495 primaries, and the last take-over came 2.2 s after it was killed.
- **The history check passed at 560 nodes, and failed at 1,540.** There the script wiped the servers before the observer had read the keys back. The check also saw 14 s with no write to one slot, where the prober saw no gap over 640 ms. The observer was collecting 1,540 nodes' events meanwhile: its answers took 1.3 s, and its two connections for writes to that slot timed out. So that run is no evidence either way, and a large run needs the second observer. The generators' own checks found no lost write and no wrong answer in any run.

## 3. The peak's load on each shard, through gateways

One machine carries the peak's 11,000 ops/s for only a few shards, and cuts no real network. **With that load on every shard, through gateways, does any request fail when a rack is killed, paused or cut off?** A third of Tollgate's fleet can say so, on the machines of the second question: 49 servers with four nodes each, and 28 generators with a gateway each.

The build was a0c52f33, with 63 shards, 700,000 ops/s and 21,000 connections for 147 s. The servers were 59% busy. **No request failed,** 8.4 million keys were read back whole, and the history check passed. The gateways sent 72,495 requests again.

| Fault | The prober's longest gap, ms | The slowest request, ms |
| --- | --- | --- |
| None | 147 | 236 |
| A rack killed | 223, 204 | 264, 263 |
| A rack paused | 462, 309 | 468, 305 |
| A rack cut off for 8 s | at most 441, 382 | at most 452, 369 |
| A rack returns | up to 255, where that could be told apart | up to 662 |

The cuts' figures are upper bounds, since a fault in `bench/fleet` lost the records of their times. It is mended.

## 4. Data in 80% of a limit that is enforced

The default may rise only after a run under a limit that really kills, and the development machine has no control groups to give. **Does a full node on a machine of 4 GiB live through churn, a compaction, a full copy, a restart and floods of clients, with and without TLS?** That takes three machines of one core, and one for the load.

It does. Three machines of one core and 3,983 MiB each held 3,187 MiB of data, in one run of `bench/memory`. The kernel killed nothing, no answer was wrong, and the copies ended up identical. So the default rose.
Peaks count all that the machine could not give to a program, of which 370 to 480 MiB was not the node's.

| Strain | The worst machine's peak | A calm client's writes |
| --- | --- | --- |
| Churn, a compaction, a full copy, and a restart of all three | About 92% | None was refused below `maxmemory` |
| 10,000 clients that read nothing, at the primary and then at a replica | 98.2% | 30 of 60 got `OOM` |
| As many that finish no request | 98.5% | All 60 did |
| 3,000 of each kind, with TLS | No higher | None of 60 did, and 30 of 60 |

So on a machine this small, a flood costs other clients their writes while it lasts. The machine's other uses left a room of 90 to 250 MiB, and clients are always allowed 124 MiB for buffers and as much for connections.
A full copy with TLS was not run here.

## 5. The same 1,540 nodes, after the mends

The second question's runs led to three changes: no wait of 300 ms for a copy that was already the last replica, fewer drops of noisy hosts, and a coordinator outside a silent zone. A step is kept only if real machines agree, and one machine has none of that noise. **Do they shorten the outage at 1,540 nodes, and what does a zone's loss cost clients?** That takes the same 77 servers, a prober on a machine of its own, and two observers.

**They did not agree, and a zone's loss cost seconds.** These were other machines than before, so the two runs' figures cannot be compared, and each mend's own share is unknown. Six of the 77 lost 40 to 62% of their time to other tenants. Beside the prober ran 500 ops/s and the history check. The figures are the prober's longest gaps, in ms, with faults 18 s apart.

| Build | With no fault | A rack killed | A rack paused | `create` |
| --- | --- | --- | --- | --- |
| b57b10e3 | 286 | 1,027, 651, 810, 1,182, 1,737 | 907, 1,162, 728, 1,727, 1,484 | 26 s |
| 119f35b, on the same machines | 1,080 | 1,450, 1,335, 767 | 1,136, 2,560, 1,721 | 20 s |

A kill's figure covers the rack's return too. The history check passed on b57b10e3, and its own clients' longest outage was 5.8 s. Eight or nine healthy copies a second were still dropped as slow before the first fault, with either build.

With b57b10e3 in three zones, `create` took 39 s, and the gap with no fault was 252 ms. Then:

| Fault | The prober's longest gap | The nodes' events |
| --- | --- | --- |
| The first zone is paused for 4 s | 3,171 ms | Every take-over had ended by 631 ms |
| The second is killed, and restarted after 4 s | 2,950 ms | |
| The third is paused for 4 s | 7,853 ms | No FAIL until 2.7 s, and no take-over until the zone woke |

**The history check failed that run on promise 5:** one slot took no write from its clients for 15.6 s. It found no lost write and no wrong answer. [Another entry](../decisions/a-zones-loss-on-real-servers.md) has the causes that were found.

## 6. Tollgate's peak, on the code of the release

One machine carried 552 nodes in three zones through each of these faults, but at 30,000 ops/s, which took over two thirds of its 32 cores. **Does this build carry 2,000,000 ops/s on 60,000 connections through gateways while a rack is killed, paused and cut off, a primary is paused for 20 s beside clients with stale maps, a zone and then a machine are lost, and all power is cut with one machine left off?**

The third question's servers were 59% busy with four nodes each. So 540 nodes and 12 spares take 138 four-core servers. The load takes 96 generators with a gateway each, and two observers.

The build was 645bae76. [The manual](../../docs/dev/scale.md) has the figures. **It carried the load with no lost write and no wrong answer, but not without failed requests, and every target for the outage was missed.**

- **The first run's generators were saturated, by my mistake.** It had `--pipeline 8`. A generator gives each shard three or four connections, and a reply took about 65 ms, so the hottest shards' requests queued inside the generators. 101,084 timed out before any fault, and 1.9 million in all.
  That run lost a zone and then a machine, which cost the prober 1.01 and 1.43 s, and its history check passed. With `--pipeline 256`, none timed out before a fault in four runs.
- **The history check failed the run with the cuts, on promise 5.** Shard 141's primary was cut off, and its replica led 0.23 s after the first suspicion. That replica's machine lost 32 to 42% of its time to other tenants, and its copies had often been dropped as slow.
  It acknowledged its first write after 4.1 s. It asked to be replaced only 20.6 s after it took over, which was 8.7 s after the shard had three copies again. The prober's longest gap was 4.9 s, the history's 15.8 s and a generator's 17.5 s.
  Why a node with two thirds of its processor was that slow is not traced. A successor's rank ignores its host's record, which is the first thing to mend. The 15.6 s of the fifth question may have been the same fault.
- **The drops of slow copies did not stop.** There were 3 to 32 in the 10 to 20 s before each run's first fault. In three kills of five, a shard that had been left with one copy in that way stalled for about a second. After the fill, six shards had two copies in one zone.
- **The figures are worse than those of b6095a8,** which took 0.48, 0.64 and 1.9 s at worst with direct clients, and 2.95 and 3.35 s for a kill and a cut through gateways. Those were other machines, with half the round trip and smaller racks, and that measure left out shards with one copy. No earlier build ran on these machines.
- **The power cut had no history check,** since the observer was still checking the run before it. The generators read back 21 million keys.
- **The large shards held 2.4 GB,** since four nodes share 16 GiB. One node for each large machine would have allowed 12 GB, as in the first question.

The cluster took about 500 core-hours. About 65 of them passed after the results were fetched, before it was given back.
