# Telling a sick machine from a busy one

## The problem

Every reply waits for every in-sync copy, and only 2 s with no progress at all evicted one. A replica that ran for 5 ms in every 105 set its shard's median
to 95 ms and stayed. `quorate drill sick-replica` and `sick-primary` were written first, to see the rest. With the old rules (one run each, a busy machine, a calm
p99 of 2 to 18 ms), the p99 from half a second on was:

| ms | Loss 1% | 5% | 20% | Delay 20 | 200 | Cap | Flapping | MTU hole | No TCP | Stutter | Slow disk |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Replica | 194 | 246 | 455 | 43 | 442 | 113 | 1,691 | 1,631 | 1,618 | 81 | 200 |
| Primary | 35 | 235 | 417 | 43 | 459 | 240 | 1,695 | 1,984 | 1,986 | 80 | 200 |

Status named nothing. [The manual](../docs/slow-machines.md#figures) has the figures now.

## Options for a follower

| Option | Verdict |
| --- | --- |
| A fixed `evict-after` of 150 ms | Misses every delay under it and every trickle, and a busy cluster trips it. Not built |
| A moving average of each follower's round time | Only eight rounds are in flight, so an 80 ms stall gives 8 samples and the 20 ms after it give 80. Not built |
| The longest wait in each slice of 25 ms, against the peer's (f321293) | Kept. It is close to a p99, and needs one stopwatch for each follower. The policy takes 0.2% of a shard's processor time at 11,000 ops/s, by `perf` |

Silence has a rule of its own, since slices need 200 ms. Its danger is that the primary itself was descheduled with the answer waiting in a socket. So halfway
through, it asks the other follower for a sign of life, and convicts only if that comes.

## Options for a primary

A primary sees only that everything is late. Handing over on trial, when rounds are far slower than before, would move every shard at once at the start of a peak.
A link between the followers would measure data threads, and the primary's is rightly the busiest. So the first candidate sends echoes on the bus to the primary and
to the other replica, and compares them.

With 200 ms of delay, the hand-over took:

| Version | Simulator | Drill |
| --- | --- | --- |
| First. A heartbeat was always in flight, so the primary never counted as drained | | never |
| Heartbeats ignored (f321293) | 1.2 s | 0.84 s |
| The candidate begins at a gap in the stream, and a pause seals the open round at once (7d2f2f7) | 0.61 s | 0.66 to 0.72 s |

The floor is three trips over the slow link: the first echo, the last round and the word that it has drained. So 0.5 s is out of reach above about 150 ms of delay.
Abdicating would save about one trip, and leave the writes in flight in doubt. It is kept for a drain that does not end.

## What real machines showed

On one machine the first version looked sound. `bench/overload` dropped no copy in a minute each of pipelines flat out, three busy loops a core, huge commands,
compactions and reconnect storms. But there all nodes share one fate, which is the easy case for a comparison.

On 105 machines at 2,000,000 ops/s, where `PING` took 7 ms at the median and 18 at p99, one to four sound nodes were dropped each second. The log held 219 hand-overs
and 60 slow replicas. Those replicas had taken 14 to 110 ms, once 261, against 3 to 20 for their peers: up to twelve times as long. Most primaries had failed a bar of 10 to 20 ms.
Thirteen more gave up their writes in flight because the stream had stood still for about 160 ms. That came in bursts, apparently as a rack caught up.

Two guesses were wrong: that twice the peer's time is a wide margin, and that the last 0.8 s say what is usual. When queues form, delays multiply, and come in episodes.
Since b75409f the bar follows the median of the last eight blocks' longest waits, and rises six times as fast as that from 5 ms on. A story imitates those machines,
with queues that swell by 3 to 40 ms on one host after another. It had 44 false evictions in a minute before, in each of two runs, and none after. 200 ms of delay among them
is still found, in 0.7 and 0.9 s. A second run on real machines, at ecf1227, had no false verdict in 31 s at the peak.

The price is blindness in proportion to the noise. At a load average of 90 on 32 cores, with only 2 s to learn the tail, 20 ms of delay and a stuttering primary went unjudged,
and silence took 100 to 300 ms. Tying the primary's request for an examination to the same bar went too far: it missed 20% loss, and b08bd35 undid it.

## Other things that went wrong

| Seen | Cause | Now |
| --- | --- | --- |
| 1% loss everywhere: 3 hand-overs in 4 minutes on three shards, 0.25% of the time on two copies | Six late groups of echoes in eighteen happen by chance | Nearly all groups, or twelve. Then 1 in 7 minutes, 0.05% |
| A capped follower was never evicted | A slow verdict needed two completed rounds in its window, so that one stall would not count | Bytes taken count as progress |
| The same in a young tenure | It left its peer too few rounds to be a measure | A fixed bar of 200 ms until the tail is known |
| Silence took 660 ms in one simulation in four | A follower's wait to learn of a new tenure counted as noise | Its first word is no sample |
| A lone primary never readmitted a copy | Probation had no peer to compare with | It uses the fixed deadline |
| After a take-over the slow copy needed a full copy | The new primary had kept 1 MB of the stream | Replicas keep more while a copy is out |
| A hung disk cost 2.2 s | One stall was never evidence | It is once a peer has finished a later sync, or after a second |

A planner that gave a spare to a shard with a slow copy (f321293) was removed in 327f881, since the rule for stalled joiners does the same.

## What is left

- Loss of 1 to 5% costs 7 to 31 ms at p99, and is mostly not routed around. The kernel's count of retransmissions would tell it from a busy processor.
- A sick primary may drop a sound replica before it doubts itself. With 20% loss it then took up to 1.9 s to leave, in 30 simulations with a median of 0.3 s. With a capped link
  the replica may never get back, and the shard stays slow. Of 480,000 seeds, 8 failed the check of latency. Two still fail: one for this, and one with a flapping primary that was
  not convicted. The cure for the first is a hand-over that keeps the old primary in sync.
- Each shard judges alone. What other shards have found about a host only limits evictions and guides the rebalancer.
