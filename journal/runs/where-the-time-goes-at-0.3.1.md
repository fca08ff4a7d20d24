# Where the time goes at the peak, on 0.3.1

## The question

This was written before any machine was borrowed. One machine of 32 cores carries 552 nodes at only 30,000 operations a second, and its times measure its own queue of processes.
The earlier runs of the peak recorded the worst outage, but not its phases, nor what the machines did meanwhile.

**At 2,000,000 operations a second on 60,000 connections, how far are a rack's outage and a request's latency from what the machines allow? Which phase has the time, are the machines busy or waiting in it, and why are the last shards last?**

The load needs 138 servers of four cores, 96 generators and two observers, as [the last run of the peak](real-machines-for-0.3.0.md) showed. A run on nine machines tries the scripts first.

## The run

Release 0.3.1 (37006988) ran on its defaults, with 552 nodes in three zones and six racks. 96 gateways carried 1,999,737 operations a second on 60,000 connections for 180 s.
**The nodes, the rate and the connections were full-sized, and the data was not:** there were 29 million keys, or about 0.05 GB a node against Tollgate's 17. Three copies of 3 TB need more memory than could be borrowed.

```sh
bench/fleet load --at $T --gateway --history --rate 2000000 --connections 60000 --keys 100000 --seconds 20 \
    --faults 'kill-rack*3,pause-rack*3,mark-rack*2' --every 20 -- --threads 1 --pipeline 256 --varied-values
```

No write was lost, no answer was wrong, and the history check passed. 60,614 of 360 million requests timed out after 3 s, and 466 of them did so before any fault. The run took 172 core-hours.

The machines were virtual, and far noisier than those of the last peak. Under the load the median server lost 27% of its time to other tenants, and the worst lost 73%. The two observers were the quietest machines of 102.
The servers' clocks were from 20 ms behind the observer's to 12 ms ahead, which is the error of each phase below.

## The limits

A round trip took 1.8 ms on idle machines, and 18.5 ms under the load. A sync took 0.5 ms. All three figures are of the median server.
The network is a software tunnel on the machines' own cores, so fewer packets would also shorten the loaded round trip.

- **A write** needs two round trips and a sync: from the gateway to the primary, and from the primary to a replica's disk.
- **A killed primary** needs five round trips and three syncs: half a trip to learn of the closed port, one each for the promises, the acceptances and the heir's first round, and one and a half for the client.
- **A silent primary** also needs a wait that tells silence from noise. The longest stall of two cores of a healthy server at once was 102 ms.

## The table

Times are in milliseconds. Each phase has three figures: when half of the shards that lost their primary had ended it, when 90% had, and when the last had. A rack held about 32 primaries.
A fault's figures count from the fault. A cut's count from the median start of the prober's gaps, since the cut came 0.9 and 1.2 s after its planned time.

| | Limit: idle; loaded | Suspected | Declared FAIL | Taken over | First write | The long tail | Worst over the loaded limit |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Rack killed | 11; 94 | 64, 147, 354 | 168, 371, 575 | 272, 457, 702 | 405, 921, **1,513** | 592 | 16 |
| | | 75, 132, 173 | 180, 285, 316 | 266, 373, 406 | 415, 663, **1,058** | 395 | 11 |
| | | 77, 163, * | 168, 370, * | 255, 401, 471 | 343, 707, **884** | 177 | 9 |
| Rack paused | 113; 196 | 123, 148, 186 | 598, 617, 672 | 682, 696, 749 | 762, 898, **1,439** | 541 | 7 |
| | | 132, 165, 188 | 422, 474, 616 | 503, 562, 708 | 592, 862, **1,268** | 406 | 6 |
| | | 153, 188, 379 | 1,461, 1,508, 1,534 | 1,561, 1,640, 1,684 | 1,688, 2,399, **2,757** | 358 | 14 |
| Rack cut off | 113; 196 | 130, *, * | 220, *, * | 260, 330, 500 | 330, 550, **630** | 80 | 3 |
| | | 220, 310, * | 580, 600, * | 650, 710, 790 | 760, 890, **1,490** | 600 | 8 |

A star stands where a shard had handed over just before the fault, so that its lost node was a replica, which is suspected late on purpose.
The prober's worst gap on any shard, within the 4 or 8 s of each fault, was 1,522, 2,017 and 1,021 for the kills, 1,422, 2,179 and 2,757 for the pauses, and 961 and 1,762 for the cuts. **With no fault it was 1,920.**

| Writes | Limit: idle; loaded | The typical one | The slowest 1% | Of which the wait for replicas | Of which the command |
| --- | --- | --- | --- | --- | --- |
| With no fault, at the median generator and tenth of a second | 4; 38 | 80 | 541 | 55, as the mean of all replies | 0.008 |
| Over the whole run | | 72 | 877 | | |

| Share of the time | Computing | In the kernel, mostly sending | The tunnel and other programs | Stolen | Idle for the disk | Idle | Main threads: run, wait for a core, sleep |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Servers, with no fault | 5% | 7% | 25% | 29% | 1% | 32% | 9%, 15%, 76% |
| Servers, from a kill or a pause until 90% of its shards had resumed | 7 to 8% | 7 to 8% | 25 to 31% | 18 to 27% | 1% | 31 to 35% | 9 to 10%, 16 to 18%, 72 to 75% |
| Generators and gateways, with no fault | 6% | 13% | 26% | 24% | 0% | 30% | 39%, 24%, 36% |

`bench/fleet report` prints these from samples of `/proc` that each machine takes twenty times a second. The servers' disks were busy for a third of the time. A primary ran 224 rounds a second at the median.

## Why the last ones were last

255 heirs took over. This is the time from a take-over to the first write, by the time that was stolen from the shard's hosts in the 10 s before the fault.

| The heir's shard | Heirs | Half | 90% | The last |
| --- | --- | --- | --- | --- |
| Two copies are left, and each host loses under 25% | 96 | 66 | 118 | 708 |
| The heir's host loses 45% or more | 13 | 130 | 396 | 472 |
| The heir's host is quiet, and the other copy's host loses 45% or more | 29 | 134 | 729 | 825 |
| **The heir is alone, since a healthy copy had been dropped as slow** | 44 | 264 | 743 | 1,241 |

Of the slowest tenth, 14 heirs were alone, 8 waited for a replica on a noisy host, 2 were on a noisy host themselves, and 2 had none of these. Several lone heirs were on hosts that lost under 5%, so their time is not the machine's.
A lone primary needs a majority of the voters before it answers, and by the design it asks each voter itself, with no coordinator. That this takes the time is from reading, and was not measured.

Healthy copies were dropped twice a second with no fault, so each fault found 13 to 27 of the 180 shards a copy short. Three healthy nodes were declared FAIL while the first killed rack returned.

## What follows

**The machines mostly waited, so the coordination must change. Less work would gain little.** Quorate's own code had 5 to 8% of the cores, and a command is a ten-thousandth of its request's time.

1. **Stop dropping copies for noise.** Lone heirs are 17% of the heirs and over half of the slowest tenth, and the last heir of each of the six kills and pauses was one.
2. **Stop waiting for the slower replica.** The mean reply waits 55 ms for the replicas, or three loaded round trips. That mean is 45 ms at the median primary, 94 at the 90th percentile and 270 at the worst. A `PING` takes 11 ms from the quietest quarter of the servers, and 35 ms from the noisiest.
   Choosing the heir by its host would help less than I had guessed: it was a noisy replica, and not a noisy heir, behind most of the other late shards.
3. **Shorten the voters' wait for a silent rack.** From suspicion to FAIL took 290, 475 and 1,308 ms at the median, and it holds up every shard alike. By reading, a voter waits four times as long as its controls took, and stretches its waits up to eight times once answers are 62 ms late.
   The 99th percentile of a `PING` was 108 ms, so noise alone can begin that stretch. The voters do not log their waits, so this run cannot say which rule made the 1.3 s.
4. **Take round trips out of a kill.** The median shard spends about 100 ms in each of the promises, the acceptances and the first round, where a direct round trip takes 18. A ballot goes through a coordinator and a teller, which makes three round trips of each.
5. **Send fewer packets.** The tunnel and the kernel take six times what Quorate computes, and a main thread waits for a core longer than it runs.

The prober has one write in flight for each shard, so on this network its gaps are its writes' latencies, and its own figures of latency are those of its backlog.
