# The peak on real machines

[The manual](../../docs/dev/scale.md) has the figures. Those on 135 servers are from b6095a8, and those on 42 from f9080fb. The final code, 7b4fd1e, has run on nine machines and no more,
since the allowance for real machines was spent. This page has the runs before them, the mistakes, and the comparison with the targets.

## What the rehearsals changed

The first run at full size (680bbf3, 105 servers) found what no drill or seed had. Early eviction judged healthy nodes to be sick one to four times a second, and one
shard met a rack's loss with a single other copy. At the peak a sound node runs three to ten times slower than its peer for some hundreds of milliseconds, which never happens on
loopback. The bars now follow each shard's own recent tail. The second rehearsal (ecf1227) had no such verdict in 31 s of direct load. The price shows in the final run: a machine that loses 10% of
its packets is no longer noticed on that network, and one with 150 ms of delay takes 0.9 s.

## Mistakes in the measuring

- The first long run used 50,000 keys for each generator, to shorten the preload. With Zipf's law that gave one shard 74,000 operations a second on 333 connections with
  pipelines of eight, which is more than they carry at 25 ms. That shard alone had 3.2 million timeouts, and the run's p99 was 3 s. Its outages were 0.40 s (worst 0.43) for a killed
  rack, 0.64 (0.72) for a paused one and 1.04 (1.48) for a partition. The run was repeated with 500,000 keys.
- The gateways' run at 2,000,000 operations a second had the same keys, and it was not repeated. So it does not say whether gateways can carry that rate on this fleet. An earlier one with
  100,000 keys (680bbf3) had no failed request, a p99 of 250 ms, and slowest requests of 0.77 s for a kill and 0.66 s for a pause. Another with 50,000 keys (ecf1227) had 316,000 timeouts.
- The cluster was wiped 7 s after the last fault of the run at 1,000,000 had ended, while generators were still reading their keys back. They had checked 4.4 million of 32.6 million. Three of the 100 reports were
  lost with it. The errors from after the wipe are left out of the manual.
- `quorate bench` sees a gateway as one shard, so its outage means nothing there. The slowest request stands in for it, and includes the time to drain the backlog.
- The first independent observer on these machines ended as the next run began its preload and its faults. It reported only that the cluster was not at full strength within 60 s. The second,
  beside 1,500 nodes, had not finished judging when the machines were given back. So neither gave a verdict.
- The generators of the run with 1,500 nodes had started before `create` ended, so they left no report, and the nodes were idle. Only the nodes' own events say what happened.

## Against the targets, and the releases before

| Measure | 56c292e | Now | Target | Outcome |
| --- | --- | --- | --- | --- |
| A rack is killed at 2,000,000 ops/s, worst of five | 0.55 s; 0.65 s with 104 GB | 0.48 s with 102 GB | 0.35 s | missed |
| A rack is paused | 0.97 s | 0.64 s | 0.6 s | missed |
| A rack is cut off | 1.10 s | 1.94 s; median 0.73 against 0.93 | 0.6 s | missed, and the worst run is worse |
| The last first write after a kill; after a pause | take-overs by 0.30; 0.62 s | 0.33; 0.45 s | 0.15; 0.3 s | missed |
| 1,500 nodes on 42 servers, a rack killed | 1.58 s | 13.6 s at f9080fb; [two causes fixed since](../decisions/a-failover-on-a-full-network.md) | 0.5 s | missed, and far worse |
| A returning rack's longest stall | 0.57 s | 0.56 s, where calm stalls reach 0.28 | 0.1 s | missed |
| A sick machine is routed around | never | 0.9 s to never | 0.5 s | missed |
| The busiest bus in a rack's loss | 537 KB | 383 KB, but 3.1 MB in one partition | 1 MB | missed once in fifteen |
| False FAILs in 30 minutes of overload | none | none | none | met |
| A power cut of every machine | needed an operator | nothing lost, 12 to 15 s | no loss | met |

56c292e ran with `ack-after memory` on 42 servers and 20 generators, so the columns differ in more than the code. The outage's definition also changed a little, in 9221e6f. The first version, 8e8a720, was never run at this size.

On 42 servers at 200,000 ops/s (f9080fb), with a `PING` p99 of 18 ms, the last first write came at worst 0.54 s after a kill and 0.67 s after a pause, against 0.15 and 0.3. Through gateways it was 0.34 and 0.56 s,
and no request failed. Five partitions cost 1.07 s at worst, but the tool cuts 53 machines off far faster than 237, so that does not test [the fix for a gradual cut](../decisions/a-cut-that-spreads.md). One generator had up to 44% of its
processor stolen, and the outage is the unluckiest generator's. No healthy node was declared FAIL, and 17 healthy copies were dropped in the 204 s of the direct run. Four of those were blamed by primaries on the machine
that lost 10% of its packets, which handed over 0.3 to 0.9 s later.

At the peak the take-over itself is no longer most of the outage. The last one came 0.16 to 0.26 s after a kill, and the rest is the new primary's first synced round and the client's reconnection, each of
which takes round trips of 7 to 24 ms on this network.
