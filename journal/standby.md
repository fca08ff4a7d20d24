# A standby cluster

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

## First figures

These are from one run of `bench/standby`: one shard of three copies on each side, at 11,000 ops/s. All of it shared three cores of a very busy machine, so the costs are rough.
A TCP relay adds 30 ms each way, so there is no loss, and TCP's window is never the limit.

| Measure | Result |
| --- | --- |
| `WAITSTANDBY` at p99, at a node and at a gateway | 74 ms; 79 ms |
| Lag at p99, at the standby and at the source | 44 ms; 81 ms |
| From killing a primary to a usual wait, three times on the source and three on the standby | 0.37 to 0.39 s; 0.47 to 0.49 s |
| Writes stop in a planned promotion, by the tool's own count, four times | 141 to 204 ms |
| A forced promotion, with the source frozen | 1.04 s |
| The source's usual p99 of writes, with the standby dead and then following | 7.62, 7.17 and 6.66 ms; 7.04, 7.87 and 7.36 ms |
| Its primary's processor time in 6 s, likewise | 2.14, 2.36 and 2.16 s; 2.07, 2.14 and 2.14 s |
