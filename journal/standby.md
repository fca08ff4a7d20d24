# A standby cluster: the design

[The design page](../docs/dev/design-standby.md) has the rules. They were modelled before any code was written.

## The problem

A model tester tried to keep a second region with `quorate migrate --follow`. In two of four cuts, 19 and 11 of 400 riders had half of an atomic script on the
target, and up to 150 acknowledged holds were missing. The follower could not resume. Failing back needed `FLUSHALL` on the old region, which destroyed a hold that only it had.

[The feed](../docs/dev/design-feed.md) already gives each slot's committed changes, in whole requests, across failovers and moves. What remains is to say who may write, and when a write is safe in both regions.

## Options that were rejected

| Option | Why not |
| --- | --- |
| The role in the shared settings, as `read-only` is | The latest value wins there, and spreads by itself. A new primary may lack it, and it has no order with the writes that it must stop |
| The role in the roll or the records | The cursor must be in the stream anyway. A record does not say at which write it took effect, and each step would need the voters |
| A cursor as a hidden key in each slot | Each batch would write one for every slot, or idle slots would fall out of the log's window |
| Each slot promotes itself as soon as it has drained | It saves two round trips, but an interruption leaves both regions writing (`DRAFT_B7_EACH_SLOT`) |
| A `RESUME` step for an abort | It races with a `TAKE` that lingers, and with a second run. A higher generation on both sides needs no new step |
| Empty a range, and refuse it while it is copied again | Losing the source just then loses confirmed writes (`BREAK_B3_STAGED`) |
| A second keyspace for copies | It has no pause, but snapshots, moves, repairs and loading would all have to know of it |
| Confirm by the feed's `through` time | A predecessor with a fast clock leaves a `through` that is later than the next primary's writes |
| Raise the standby's real ballot numbers, as a recovery does | A jump by a million means a cold renewal to `ColdStart` and to `Roll::vouches_for`. A lift touches no ballot. The price is that `CLUSTER NODES` shows each cluster's own epochs |
| Repair only the keys that the old source alone wrote | It would make turning round much cheaper, and can be added. The full copy is needed anyway for a log that is gone |

