# The truce, and a budget for each host

**Slow machines:** Let lateness cause no more work.

## The problem

When processors ran short every stream was late, so every shard sent echoes each 4 ms, on bus threads that outrank the starved data threads. A study of an earlier draft saw 69 to 363 healthy copies evicted after 2 s of
starvation, and 4 to 12 with a prototype of the truce. The simulator could not show this, since its threads cost nothing.

## What was built

Simulated threads can now share cores, at 45 µs a wake-up and 15 µs a message. [The design](../../docs/dev/design-slow-copies.md#the-truce) has the rules of the truce and the budget.
These rows are from `simulate --scorecard large`: 105 nodes on two cores, which are half busy at rest. The truce and the budget came in one build, so their shares are not known.

| Nine seeds | Outage after it, median and worst | Datagrams |
| --- | --- | --- |
| No processor time for 2 s | 325, 335 → 60, 60 ms | 13,700 → 4,900 |
| 2 busy loops a core | 90, 275 → 40, 50 | 64,500 → 51,900 |
| 20 loops | 105, 110 → 95, 100 | 46,800 → 13,200 |
| 100 loops | 560, 610 → 355, 360 | 35,100 → 11,700 |
| A rack killed amid 20 loops | 1,005, 1,095 → 1,000, 1,160 | 38,000 → 13,500 |

The simulator shows the storm's traffic and delay. It showed no false FAIL and no dropped copy, before or after.

Real nodes ran `bench/starve --shards 28 --racks 7 --hosts 3` on three cores of a busy virtual machine, with folders on tmpfs.

| 2 s of | Before | With the truce |
| --- | --- | --- |
| No processor time | Writes after 105 and 152 ms; no FAIL, no eviction | 69 and 94 ms; none |
| Eight loops a core at a niceness of -20 | Five false FAILs and five evictions in one run of two | One false FAIL in six runs, and no eviction |

## Choices

- **The measure is the mean wait for a processor, from the kernel.** The prototype used the share of time spent waiting. By reasoning, that would hold a busy but prompt machine in a truce for good, and no sick copy would go at a peak.
  Lateness of timers alone cannot tell starvation from a stopped process.
- **A starved primary still asks to be examined.** Otherwise one starved machine would stay the primary.
- **The stretch of waits began as twice the bus thread's wait.** The false FAIL above came with that: one node was silent for over 600 ms while its watchers had not stretched at all. It is now four times, and counts the data thread too. Six further runs then had no FAIL and no eviction, and in three with no processor time, writes resumed after 23 to 35 ms. The machine was quieter for those.
- **The budget is in equal shares.** A counter in shared memory would let one node use all of it, but containers on one host share no memory. Only echoes wait for the budget. Gossip's pulls count against it and are not held back.

## What is left

A node that alone gets no processor time for half a second looks dead, and is failed. At two busy loops a core, waits are too short for a truce, and echoes still go out.
