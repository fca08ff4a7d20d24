# A zone's loss, and where a large failover's time goes

**Failure detection and failover:** A zone's loss, and where a large failover's time goes.

## A frozen zone

At 540 nodes on one machine, a frozen zone took 346 to 478 ms, and a frozen rack 224. The first guess was that the machine lacked cores for three times the ballots.
The simulator, with 32 shared cores and 1 ms between zones, took 425 ms too, and its trace showed another cause. Suspicions trickled in from 80 ms to after 320, because every rule knew only racks.

| Fault | Now |
| --- | --- |
| A node kept its coordinator out of its lost peer's rack, but not out of that zone. A quarter of the choices were frozen too, and hints and petitions went to them | It keeps away from the zone |
| A poll of a rack took its controls from any other rack. One poll in six had two frozen controls, and so never ended | Controls come from other zones, unless the rack is in the poller's own |
| A node remembered one time for the last hint, and a coordinator one for the last summons. So the first silent rack muted the others | Both are kept for each rack |

Together they gave 175, 180 and 175 ms for three seeds. They were not timed one by one. No wait became shorter, so the shortest stall that can cost a FAIL is the same.

## The wait to stand alone

On 77 four-core servers with 1,540 nodes, the last take-over of six rack losses in ten came 300 ms after its FAIL. Those shards had two copies, typically because a slow primary had just been dropped.
The heir then waited before it stood alone, although a node was ready to rejoin.

That wait keeps the last copy of a general crash from writing the others out. It buys nothing for a shard whose copies did not die together, and costs no writes if no node can join.

| Option | Verdict |
| --- | --- |
| Never wait | After a general crash, many shards would rest on one disk each |
| Skip it whenever a node could join | The same, in any cluster with a spare |
| Skip it if a node could join, and the shard had been down to two copies for 300 ms | Chosen. In the simulator such a second death now stops writes for under 0.1 s |

What is given up: a shard that is already short when a general crash begins may come back only with its last copy's folder, or by `recover`.

## Real servers afterwards

1,540 nodes then ran on 77 other servers, and did worse. The median server lost 7% of its time to its host, and the worst 63%. About nine healthy copies a second were dropped as slow, and two primaries handed over, with no fault at all.

| The prober's longest gap, ms | Before, on the first servers | After, on the second |
| --- | --- | --- |
| A rack killed | 707, 944, 638, 978, 643 | 1,027, 651, 810, 1,182, 1,737 |
| A rack paused | 433 to 663 | 907, 1,162, 728, 1,727, 1,484 |

The machines differ, so this neither shows nor rules out a regression. The events of the second run give this account, with times from the first suspicion.

| Faults | What happened |
| --- | --- |
| All ten | No last take-over waited 300 ms to stand alone |
| Three kills and two pauses | The last take-over came at 305 to 424 ms, and its first write by 490. The prober's longer gaps were not traced |
| Two kills and one pause | A renewal was under way, since every hand-over changes the seats. No ballot passed until it ended, at 200 to 800 ms. The last take-overs came at 850, 558 and 1,028 |
| Two pauses | No FAIL came for 300 to 400 ms. The cause is not known, since the coordinator logs nothing. A starved coordinator that had spent [its budget](a-budget-for-a-full-network.md) would have given those suspicions up, and no longer does |

In the first three kills, over half of the FAILs came only after 200 ms. A first try goes to [a majority and a tenth](each-voters-own-evidence.md), so a sixth of those voters being slow is enough to cause that. This too is a guess.

Three steps are worth trying next: fewer renewals while only hand-overs have changed the seats, a coordinator that is passed over when it is slow and not only when it is silent, and a first try that goes to every voter.

## The account at 1,500 nodes

`perf` sampled one machine of 32 cores for 800 ms after a rack was killed. The outage was 1,013 ms under the profiler. Bus threads used 13.5 processor seconds, against about 3 at rest, and data threads and the prober 6.4.

| Work | Processor seconds |
| --- | --- |
| Sending datagrams, with the wake-ups that they cause | 1.9 |
| The dying processes | 1.3 |
| Describing changes of routing | 1.0 |
| Waiting and waking | 0.8 |
| Knocks | 0.8 |
| Reading bulletins | 0.6 |
| Bus threads' samples with no usable stack | 2.5 |

The rest is flat. Bulletins were reasoned to cause over half of the extra work, so [a prototype](../prototypes/held-bulletins.patch) holds them while urgent ballots are open. It ran alternately with the usual pacing.

| `bench/failover --shards 500 --racks 7 --hosts 11 --rate 0 --fault kill-rack` | The prober's longest gap, ms | The last take-over | The rack's return |
| --- | --- | --- | --- |
| Usual pacing | Not printed, as the run was cut short; 569; 558 | 584, 406, 404 | 4,310, 3,388 |
| Held bulletins | 592, 685, 533 | 392, 469, 381 | 3,753, 4,340, 2,020 |

The host took cores away in the first run of the first row, and in the first two of the second. The two cannot be told apart, so the pacing stays. In every run, first writes came together, 80 to 150 ms after the last take-over.
The prober shares the saturated cores with bus threads that outrank it, which is the likely cause. The return, in which 214 processes start on those cores, was not traced.

## One frozen host

Its wait stays. Overlapping the watcher's and the voters' waits would save about 200 ms, and would fail a host that stalls for 270. Real servers stalled for up to 98 ms in a few machine-hours, which is too short a record.

## Forming a large cluster

Of 1,540 new nodes on real servers, 95% joined within 3 s, and the rest took up to 5 s more. A joiner pulls the map in batches, and got the roll only with a batch that was not cut short.
But a bucket of entries also differs where the joiner's are the newer ones, and every entry changes while a cluster forms. A joiner that had heard several sources could then loop with one of them, at full speed.
A story that sets this up counted 1,432 batches in half a second. A joiner now asks for the roll alone after three batches that brought no new node, and the story needs fewer than ten.

That does not help a machine that cannot carry its nodes at rest. With 330 nodes on three shared cores, `create` timed out, and the profile was flat.
