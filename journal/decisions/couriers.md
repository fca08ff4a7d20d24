# One courier on each host

**Failure detection and failover:** Send a host's checks and votes through one of its nodes.

## The problem

On 35 machines a killed rack cost 0.64 to 0.77 s of writes at 540 nodes, and at 1,500 the cluster never came back. The
machines' network was limited in packets, and the design spent them as suspects times voters. In the simulator, once it had
that limit too, the half second after a kill at 540 nodes held 224,000 datagrams: 44,000 checks, 26,000 reports, 52,000 for
ballots, and the rest news and probes. Real nodes sent still more. Most pairs of nodes had never spoken, and
[the seal](bus-replay-protection.md) sends a pair's first datagram three times.

## Options

Only the last was built.

| Option | Why not, or why |
| --- | --- |
| A small roll, of 21 say | The simplest cure, but FAIL and elections are promised to a majority of the primaries, and 89 of them may die at once |
| Ask two thirds of the voters | Saves a third, and waits for nearly the slowest |
| Batch what one node sends to another | A proposer has one ballot, and a voter one answer for it. There is nothing to batch |
| One node speaks for the lost rack | Fewest packets, but it would send about 9 KB to each of 155 voters, over the 1 MB/s limit, and all failovers would wait on one thread |
| Relays for fixed groups of seats | A second network round trip in each step, and a relay's death silences voters that are alive |
| A relay on each host | The second hop is loopback. A dead host takes its relay and its voters together. With one node to a host it does nothing, and then no host is short of packets |

A courier is only transport. It keeps each sender's header, so voters and proposers see the messages that they saw before, and no S rule
changed. Repeats go directly, which covers a courier that died alone, and one of an earlier release.

A courier also makes its host's check. Its neighbours take its finding if the port refused or the suspect answered, since they
share its kernel and cable. Silence they confirm for themselves, so a courier that is merely deaf cannot lend its host's voices to a FAIL.

## Measured

`build/simulate --lose-rack kill --capacity 20000 --latency 5000`: 540 nodes on 35 hosts, each with 20,000 packets a second to spare.
One seed each. From the fourth row on, the simulator no longer charged network latency to loopback, or counted it.

| | Killed | Paused | Datagrams, killed | Busiest bus |
| --- | --- | --- | --- | --- |
| Before (ae0df52) | 0.545 s | 0.870 s | 293,000 | 480 KB/s |
| Couriers (a1d3e2c) | 0.195 | 0.735 | 121,000 | 841 |
| Votes collected during the check; voters do not ask a proposer for its entry | 0.150 | 0.715 | 149,000 | 368 |
| The same code | 0.140 | 0.695 | 80,000 | 489 |
| A primary finishes its case against a replica that it has evicted | 0.125 | 0.695 | 64,000 | 463 |
| That case waits until the ballots are over (7523015) | 0.115 | 0.695 | 65,000 | 480 |
| Strangers wait longer before they suspect (72bf338) | 0.115 | 0.690 | 58,000 | 357 |
| Also delay the news of evictions by 230 ms: removed | 0.100 | 0.705 | 59,000 | 1,366 |

The times are the worst shard's outage with a node timeout of 800 ms. The count is for three seconds, and about 25,000 of it is routine probes.

| | Before | After |
| --- | --- | --- |
| 1,500 nodes killed, `--capacity 30000 --latency 1200` | 5.0 s, 6,673 suspicions | 0.155 s, 433 suspicions; busiest bus 1.5 MB/s |
| 89 of 180 primaries killed, on the first table's network | 0.94 s | 0.53 s |

Real processes could be tried on one machine only: 540 idle nodes on 32 cores, labelled as 35 hosts, in four alternating runs of ae0df52
and 72bf338. There the limit is processor time and not packets, which is the courier's worst case.

| Median (range) | Before | After |
| --- | --- | --- |
| Rack killed: last take-over or eviction | 0.42 s (0.35-0.49) | 0.33 s (0.31-0.37) |
| Processor time of all bus threads for it | 14.1 s | 10.9 s |
| Healthy bus thread | 0.19% of a core, 37 wake-ups/s | 0.11%, 18 |

## What went wrong on the way

- **The early ballot gained nothing at first.** An heir's entry changes when it loses its primary, so each of 155 voters asked
  for it, and the heir answered them one by one, ahead of its own claim: 12,000 datagrams in 40 ms.
- **It also caused a second renewal.** Voters used to learn of a FAIL from the request for their vote. Without that, one saw no election pending and
  renewed the roll in the middle of four. A voter now counts every open check as a pending election. Delaying the news of evictions
  failed for what looks like the same reason, with the driver left to supply the records.
- **Delaying the checks of crashed replicas had [failed before](knocking-once.md),** with some FAILs taking 3.3 s. The primary stopped
  watching a replica once it had evicted it, which left the FAIL to strangers. With that mended, the delay gains a little.
- **One courier for a whole host sent too many bytes,** so there is one for every four seats, picked by the sender's id.
- **When half of the primaries die, so do half of the couriers.** A node now avoids a courier that has left a request unanswered.
- **New voters all fetched their missing records from the renewal's driver,** 430 KB of its 1,030 when a quarter of the cluster died. They now ask any old voter.

## The healthy bus

Its cost is wake-ups; the agent's own work is a fifth of the profile. Ten wake-ups a second were for nothing: the loop left alone a timer that was due
too soon, which suits the data thread, and each answered probe moves the bus's deadline later. The rest of the gain is a slower beat with quicker retries.
