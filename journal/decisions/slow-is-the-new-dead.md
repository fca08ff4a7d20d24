# Telling a sick machine from a busy one

**Slow machines:** Judge a copy against its peers.

## The problem

Every reply waits for every in-sync copy, and only 2 s with no progress at all evicted one. A replica that ran for 5 ms in every 105 set its shard's median
to 95 ms and stayed. `quorate drill sick-replica` and `sick-primary` were written first, to see the rest. With the old rules (one run each, a busy machine, a calm
p99 of 2 to 18 ms), the p99 from half a second on was:

| ms | Loss 1% | 5% | 20% | Delay 20 | 200 | Cap | Flapping | MTU hole | No TCP | Stutter | Slow disk |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Replica | 194 | 246 | 455 | 43 | 442 | 113 | 1,691 | 1,631 | 1,618 | 81 | 200 |
| Primary | 35 | 235 | 417 | 43 | 459 | 240 | 1,695 | 1,984 | 1,986 | 80 | 200 |

Status named nothing. [The manual](../../docs/dev/design-slow-copies.md#figures) has the figures now.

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

## Counting lost packets

At the real peak, a machine that lost 10% of its packets was never dropped, because a retransmission takes no longer than the usual noise. Since 705acfa the primary reads
each link's retransmissions from the kernel, less those that the far end got twice. A story imitates that peak, with round trips of 5 to 10 ms and hosts that lag by 15 to 68 ms
now and then. Seconds until a lossy replica was out, in ten seeds:

| Loss | Before | With the count, and losses in 12 slices |
| --- | --- | --- |
| 5% | not within 10 | 1.5 to 2.8 |
| 10% | not within 10 | 0.8 to 1.3 |
| 20% | not within 10 | 0.5 to 1.1 |

With 12 slices, 1% loss everywhere gave one false verdict in ten minutes of that story. On a real kernel, heavy reordering with no loss reached 10 slices, and delay spikes in order reached one.
So the rule asks for 16, which gave none in thirty minutes and takes about a third longer. In drills, 5% loss now ends in 0.7 to 0.8 s for a replica, and in 0.65, 0.67 and 2.3 s for a primary.
The count has not run on the real fleet.

## Seeds whose latency did not recover

About one seed in 20,000 failed that check. Most seeds never inflict a sickness, so these sweeps used a build in which every suitable plan does, with the cap back at 20 KB/s.

| Cause | Now |
| --- | --- |
| The first examinations of a sick primary were missed or undecided, and by the next the sickness had raised the shard's own bar | An examination goes on for 2.3 s while the primary looks worse, and then ignores that bar |
| A sick primary dropped a sound replica, and then could not be spared | It hands over and stays in sync. The dropped replica serves as the control |
| A copy came back from probation with its slow past as its tail, which excused the next sick one | Probation adds nothing to the tail |
| Over a link that trickled, the followers were late by turns, and the primary dropped them all | One that is on its way out no longer counts as timely |
| With TCP blocked, one follower had answered every round and so looked well. The shard stalled for 5.8 s | An unanswered request for a sign of life counts as silence (196638c) |
| With an `evict-after` of 50 ms, a flapping replica's link was given up just before its eviction, so it served no probation | A copy that was late always serves one |

| Code | Seeds | Failed |
| --- | --- | --- |
| Before | 8,000 | 7 |
| 705acfa | 80,000 | 2 |
| 196638c | 75,000 | 1 |
| db0f221 | 40,000 | 2 |

An ordinary sweep inflicts a sickness in a quarter of the suitable plans, so about 1 seed in 200,000 should still fail. Of those last five, two were the last two causes above, and pass now. Three are not fixed:

- With a `node-timeout` of 50 ms, a stuttering primary was declared FAIL, and came straight back as a replica of a new primary that had no tail yet. It was dropped after 5.2 s.
- A replica with 20 ms of delay, in a shard whose sound replica took 5 ms, was dropped only after 5.3 s.
- With an `evict-after` of 50 ms and a `node-timeout` of 2 s, a primary whose TCP was blocked dropped one replica and then asked to be replaced. Its successor must wait half a `node-timeout` before it leads alone.
  The primary gave up on it after 0.2 s, and dropped it too. The shard lost nothing, but took no write in the remaining 3.7 s of the run, and seems unable to until the block ends.
  With default settings the successor waits 0.3 s, and the primary gives it 2 s.

Two changes that shortened that blindness were built and taken out again: forgetting a follower's wait for its first word, and ignoring the second block of the tail. With both, the start of noise in a young
tenure cost 58 healthy copies in 60 runs, against 31. Without them, 196638c lost 27, and 26 against 36 in an old tenure.

## A primary on a full link

A hand-over over a link capped at 20 KB/s cannot drain, so what counts is how soon it is given up.

| Patience | The capped primary was out after | A primary with 200 ms of delay |
| --- | --- | --- |
| 1.1 s | 0.7 to 2.3 s, in ten seeds | |
| 0.4 s always | 0.7 to 1.5 s, in ten | has barely time for its three trips |
| 0.4 s if echoes had been skipped by the time of the verdict | 0.6 to 2.6 s, in twenty: the queue was still filling then | |
| 0.4 s if a tenth of the echoes are still unanswered by then (kept) | 0.6 to 1.3 s, in twenty | keeps its 1.1 s |

The same runs showed that a sudden delay of 200 ms could pass for a stuck stream, which left 59 writes in doubt. The stream must now stand still for three of the primary's round trips too.

## Tests that were eased

Several stories were eased when they first failed. Since 705acfa:

| Story | Was eased to | Now |
| --- | --- | --- |
| A sick replica or primary is routed around | The median of five seeds, and 2.5 s at worst; a second chance to return; a cap of 50 KB/s; 4 s of calm first | Each of five seeds within the first limits: 0.5 s, or 1.5 s for a primary with a cap or 200 ms of delay. No return while sick, 20 KB/s, and 1.5 s of calm. Twenty seeds passed too |
| The seeds' check of latency | Left out plans whose links give up quickly, and those with tiny buffers | Leaves out only the tiny buffers |
| Two sick replicas | | With 20 KB/s again, 8 of 30 seeds left the primary alone for a moment, since the capped replica became FAIL before it counted as silent. Probation now ends after 200 ms of silence, and none do |

One story was replaced, because it failed by chance whenever the random draws changed. It allowed one eviction in a minute of noise, and 1 seed in 30 had two, all in the first 6 s.
It now allows none after 6 s. For the first 6 s, another allows five in ten seeds and two in any one, so two in one run no longer fail.

## What is left

- A machine with 1% loss stays, at a p99 of 10 to 22 ms against 8. Slight loss everywhere must cost no copy, and half a second holds too few packets to tell the two apart.
- 5% loss, a capped primary (0.42, 0.45 and 0.69 s) and a primary with 200 ms of delay (0.70 s) miss the aim of 0.5 s.
- A request once waited 6.3 s at a gateway in the audit's `slow_machine`, and its cause was not traced. In 68 more episodes at 705acfa, on a busy machine, the longest wait was 1.64 s and the next 0.83 s.
- Each shard judges alone. What other shards have found about a host only limits evictions and guides the rebalancer.

## Two copies and one slow link: still open

With one replica on a link of 20 KB a second, the healthy primary gives way to it, and the sick node is then the only copy (`tests/known/bugs/trickle_holds_the_shard.py`).
Three cures were weighed on paper, and none was built.

| Cure | Why not |
| --- | --- |
| Drop the replica, and stay | Both nodes see the same trickle whichever machine is sick, and datagrams pass either way. This would only move the bug to a sick primary |
| Wait for both while bytes still pass | No write would rest on the sick node alone, but every write would take seconds until an operator came |
| Let a spare join first, and compare the two followers | This would tell the two cases apart. It needs the rebalancer to give a spare to a full shard, and a primary that waits for that, which slows the relief of one that really is sick |
