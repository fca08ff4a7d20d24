# Epochs by time that has surely passed

**Subject:** In a recovered cluster, a restart raises the epochs by the clock only as far as its nodes have counted the time themselves.

## The problem

A model tester recovered a cluster, restarted it with clocks that were two days fast, and recovered it again at a spare that had missed the restart. `FENCE` fell.

Three needs pull against each other.

1. A cold renewal may rest on older folders, so it must pass renewals that it has forgotten. Only the clock can do that.
2. A recovery must pass every renewal that it missed, whatever their clocks said.
3. Of two sides that never speak, the later recovery must win, though the other side was recovered more often.

Before a cluster's first recovery, renewals have a range of their own below all recoveries. Afterwards the third need leaves only the time between two recoveries to spend. Epochs must stay below 2^53, so there are no spare digits for a range in each recovery.

## The options

`models/epochs.pml` has nine ticks, clocks that are 2 or 40 ticks fast, and snapshots from any moment.

| Option | Result |
| --- | --- |
| The clock as it is (`BREAK_D6_SURE`) | Falls in two steps, as the tester showed |
| The clock less a margin (`DRAFT_D6_LAG`), which an earlier fix tried | Falls with right clocks, since older folders repeat numbers while the margin lasts. It also falls with a clock that is faster than the margin |
| A range for each recovery (`DRAFT_D6_RANGE`) | Falls when a side that missed the first recovery is recovered |
| Ask an operator if the clock is a day past the folders' saved time, as a model's study proposed (`DRAFT_D6_SAVED`) | Every long weekend needs an operator. By reading, a clock that jumps while the nodes run is saved, and then passes the test |
| No clock at all, and a node that knows of later numbers forces another renewal | Not built. It changes which of two rolls wins, and how a shard is recovered |
| A slow clock, cut off at the counted time, with no wait (`BREAK_D6_WAIT`) | Falls when early snapshots are put back much later |
| **The same, and a wait where folders may be older** | Chosen (0.1 million and 30,000 states) |

The nodes count the time for which they have run since the recovery, by their monotonic clocks, and a right clock has passed that count. Renewals follow a clock at a quarter of the speed, as they do before the first recovery. So a cluster earns three days of stop for each day that it runs, less a tenth for fast timers.

## The cost

A restart waits only if the cluster has been recovered, has since been stopped for about three times as long as it has run, and has a silent node or mostly doubted folders. It ends when that node returns, when the clocks are set right, when enough time has passed, or with `quorate recover`. Nodes that the recovery left out do not count as silent.

A recovered cluster saves its map whenever the count has grown by an eighth. One that 0.3.1 recovered trusts its clock once more, when protocol level 5 comes into force.

## What remains

By reading, older folders with right clocks do not pass a forgotten renewal whose clocks were fast. That holds in any cluster, as it did before.

## Tests

The stories of `D6_sure` and `D6_wait`, `ARecoveredClusterNeedsNoOperatorAfterALongStop`, and `test_a_second_recovery_passes_the_epochs_of_a_restart_with_fast_clocks`.
