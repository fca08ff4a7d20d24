# A standby cluster

**Tools and operations:** A standby cluster: the design.

[The design page](../../docs/dev/design-standby.md) has the rules. They were modelled before any code was written.

## The problem

A model tester tried to keep a second region with `quorate migrate --follow`. In two of four cuts, 19 and 11 of 400 riders had half of an atomic script on the
target, and up to 150 acknowledged holds were missing. The follower could not resume. Failing back needed `FLUSHALL` on the old region, which destroyed a hold that only it had.

[The feed](../../docs/dev/design-feed.md) already gives each slot's committed changes, in whole requests, across failovers and moves. What remains is to say who may write, and when a write is safe in both regions.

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

## A recovery at the source

The first version copied a slot again whenever the feed lost its place. Reading the code showed that `quorate recover` is one such loss. So the standby dropped the only remaining copy of confirmed writes, at the moment when it was needed.
The model shows that in 71 states (`BREAK_B9_HALT`).

| Option | Outcome |
| --- | --- |
| Halt at every loss | Safe, but a standby that was away for 15 minutes would need an operator |
| Let the feed's `Loss` say that a recovery caused it | A recovery can come after an ordinary loss, and a copy of 3 TB takes a long time (`DRAFT_B9_AT_LOSS`, 107 states) |
| Compare the latest recovery of the cursor's shard | It misses slots that moved to a shard that was then recovered, and a recovered shard that has retired |
| Mark the recovery in the source's pairing | A recovery rolls that back too |
| Stamp cursors with all of the cluster's recoveries, and compare as the copy ends | Chosen. It halts needlessly if one shard is recovered while the standby has lost its place in another. It also halts after a recovery that lost nothing |

A first draft stamped each batch with the recoveries that its sender knew of. A reader that was catching up at a slot's former shard then got the new stamp before it reached the recovered one. So the stamp rises only with `through`.

Two more faults came to light. An old source that was recovered just after a hand-over followed on from a place that it no longer had (`BREAK_B9_SWAP`). A shard that was recovered empty had no role, and so took writes in a standby.
Asking the other side for the role would have left that shard either wrong or down while the other region is out of reach, so the role comes from the shard's own cluster.

No test of real processes caught a copy that was applied in place, since the gap lasts a few milliseconds. The follower was therefore split, and its `Mirror` is checked after every batch.

Two more cases were run once with real processes, and both halted with the confirmed write kept: a lost roll, followed by a resharding of the halted standby, and a shard that was recovered and retired while the standby was down.

## The pause of a staged copy

A former source of three copies was turned round, with one slot of 760,000 keys and 191 MB. The copy was halved down to that slot. Its primary answered no `PING` for 0.77 s, and kept the lead.
That is one run, on three cores of a busy machine.

## The library slot

A model tester found two faults. `restore --replace` emptied the library slot, and the pairing with it. Every import now puts the pairing back in the same group.
And each source shard's copy replaced all functions, so a function that only one source shard had was lost. Never deleting any would have brought deleted functions back after a new copy, so each function now has the set of slots that use it.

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

## Figures on a quiet machine

These are from three runs of the same benchmark on 32 cores of an AMD EPYC. The third run's host was busy, and its processors waited for 144 s in all. The first two waited for 0.2 and 35 s.

| Measure | Target | Result |
| --- | --- | --- |
| `WAITSTANDBY` at p99, at a node | 90 ms | 69, 68 and 75 ms |
| The same at a gateway | 90 ms | 71, 71 and 78 ms |
| Lag at p99, as the source sees it | 90 ms | 71, 70 and 75 ms |
| The same at the standby | 90 ms | 38, 48 and 41 ms |
| From killing a primary to a usual wait, nine times on each side | 2 s | 0.35 to 0.38 s at the source; 0.46 to 0.49 s at the standby |
| Writes stop in a planned promotion, by the tool's own count, 12 times | 2 s | 136 to 222 ms |
| A forced promotion | 5 s | 1.01 to 1.02 s |
| The rise in the source's p99 of writes, in nine pairs | 15% | 12, 10, 10; 3, 4, **16**; -23, **15.1** and -24% |
| The rise in its primary's processor time | 15% | 6, 7, 4; 9, 3, **15.5**; 11, 0 and 11% |

The medians of the last two rows are 10% and 7%, and the figures in bold miss the target. In the first two runs the p99 went from about 1.9 ms to 2.1 ms.
A further run on three busy cores missed the target for the gateway's wait, at 100 ms, and for the source's lag, at 111 ms. Full-size shards have not been measured.

## The drills

The usual load of a drill demands that no acknowledged write is lost, so it cannot run through a forced promotion. The fare holds have their own check. A hold's reply is its place in its rider's list, so one read shows a lost, repeated, reordered or partial hold.
The old source's requests are moved to before the promotion, and the usual check of epochs then applies unchanged.

The drill cuts the link first, and kills the old source only after that has taken more holds. So a source that confirms with no receipt (`B4_no_receipt`) is caught in every run, with no race to win.
One run at a light load missed a planned promotion that did not wait for the last changes, probably because those travel as fast as the tool's own steps. `tests/cluster/test_standby.py` covers that rule.

`region-faults --gateway --duration 80` passed with the seeds 1 to 7.

## WAITSTANDBY at a gateway

A request for a shard in trouble waited for the hold time, which is 10 s, though the client had allowed 500 ms. `WAIT` must wait like that, since only a primary knows its count. For `WAITSTANDBY`, 0 is always true, so its timeout is *firm*: it ends every wait of the request.

Reading that code showed a second fault. News of a move comes as one push for each of the two shards. Between the two, the gateway would ask only the old owner, about only the slots that it kept.
Some 25 reshardings under waiting clients gave no false confirmation, probably because a node sends both pushes together. The gateway now waits for the second push all the same.

## Unpairing, and addresses

The first `quorate unpair` cleared each slot's peer. In 2 of 80 runs of its test, the pair could not be joined again: the old source had died before it saw the hand-over, and pairing again erased that hand-over. A cleared peer also looks like a role that a recovery has lost. So the peer stays, and is marked as retired.

The other side's addresses used to be those of the day on which `quorate standby` ran. After all three nodes of a source were replaced, a restarted standby never found it. The sides now exchange their lists.

## An epoch that was too low

A recovery of lost voters raises epochs to about 1.8 × 10¹⁵, by the clock. If the standby never hears of it, a forced promotion used to start at 10¹². It now starts above the clock too, at the price of 16-digit tokens.
A source that was itself promoted by force adds its lift to a recovery's epoch, and so still gets ahead. Adding the clock's value to every forced generation would cover that, but would pass 2⁵³ at the fifth or sixth promotion. That case was left open at first: in its test, `FENCE` fell from 3.6 × 10¹⁵ to 1.8 × 10¹⁵.

| Option | Outcome |
| --- | --- |
| Drop or lower the lift at a recovery | A forced generation leads the clock by 11 days, so tokens could fall at the recovery itself |
| Start forced generations at 8 × 10¹⁵, above any clock's epoch | It needs no clock for a source that was never promoted. But it leaves room for only 1,000 forced promotions, and two sides that are both forced would always tie, where the clock now orders them unless an earlier forced generation still leads it |
| Add the lift to the ballot number, and not to the epoch | Chosen. A recovery then adds 1.8 × 10¹¹, and no ballot number reaches the forced margin of 10¹². A move's target opens a ballot above the source's drop, so the shard's number is not needed to tell two owners apart |

The clock now matters only for a source that was never promoted, and between two forced sides. The model has generations but no epochs, so it is unchanged.

## A forced promotion that stopped both sides

A model tester cut the regions off from each other, while the tool still reached both. For a second the standby looked close, so `--source-gone` began a planned promotion, stopped the source, and failed after 15 s without the last changes.
A stopped source always counts as close, so each later run failed too. A hand-over that does not end in 2 s now leads to the same question and the same force as one that cannot begin.
Skipping the hand-over altogether would be simpler, but would lose writes that a healthy source could have given.

With the same cut a little earlier, the force worked, but both sides took writes. The tool now stops a source that it can reach. It does that last, so the step is the one that the source would take on meeting the new source.
