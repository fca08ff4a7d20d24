# The staged move lives in the target's record

**The cluster's state:** Keep a staged move in the target's record.

## Problem

S15 has the target add a range "only for the move id that it has staged". In the first model that id was state of the
target's primary, which would have had to travel in the shard's stream and snapshots so that a new primary knew it.
The code keeps it in the target's record instead: one more ballot for a move, and replication needs to know nothing.

That changes a safety rule, and it brings a hazard that the first model could not show. Each shard now acts on what it
reads in the *other's* record, and a new primary's map may be older than its predecessor's.

## The model

`models/move.pml` was rewritten so that every ballot may be judged against any record that the other shard ever had.
It passes with three guards, and fails without each.

| Without | Counterexample | States to find it |
| --- | --- | --- |
| The target stages only a move that began after its last add | It sees an old move again, stages it, sees its old drop, and takes the range a second time | 86,557 |
| The target unstages only on a source record later than the move's beginning | An earlier record lacks the move too, so it discards data that the source has dropped | 1,624 |
| The source's record keeps a dropped move until the target's has added it | "Dropped and forgotten" looks the same as "abandoned" | 315 |

Keeping the histories costs states: 0.7 million for three moves, where the first model took 0.07 million for five. Four
moves with ten records a shard did not finish in 100 s.

With two shards, "a move that it has not added before" would do as well as the first guard. A third shard tells them apart,
because the source reads the same `added` to learn that its range has arrived. If the target stages a move that began before
it added a third shard's range, the source forgets the move too soon, and the target discards the data
(`DRAFT_S15_BY_ID`, 116 states).

## What it does not show

The model takes a commit as lasting. The simulator found that the target's commit was only in memory when the source
dropped the range, so a loss of power then lost writes that had been synced at the source. The target now syncs first.
