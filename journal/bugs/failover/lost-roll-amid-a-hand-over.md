# A roll that was lost as a range changed owner took the target's writes with it

Found by reading [the fix before it](../recovery/recover-ignores-moves.md), and shown in the simulator.

**How it showed.** The target added a range and acknowledged a write in it. Then all voters were lost. No survivor had saved the drop or the addition, and the source's replicas had not had its purge.
`recover` left the range with the source, and the target set the write aside.

**Cause.** A replica acknowledges a batch whatever its map says. So every in-sync copy had the write, and none need have had the record that allowed it.

**Fix.** Before it proposes the addition, the target's primary sends the source's drop to each of its in-sync copies, and waits until they have saved it. A recovery's roll call collects those records.
A mark in the target's log was the other choice. A snapshot would lose it, and a new primary would have to write it again.

**Cost.** A range is stopped for one more round trip and sync of the map. A copy that cannot save its map is not waited for, and no one is until every node is upgraded.

**What that broke.** A model tester dropped the datagrams between the target's primary and one replica, and the range was never added.
A repeat now also goes by way of each voter in turn, and so does a replica's word under R5. `Moves.OneBadPathInTheTargetStopsNoRange` and `OlderFolders.OneBadPathKeepsNoRecordInQuestion` show it.

The same model tester gave one replica a slow disk under `ack-after memory`, and each range waited for it. After a second it is now dropped, if the shard can spare it.
`Moves.AReplicaThatIsSlowToSaveTheDropHoldsNoRangeUpForLong` shows it.

**Test.** `Survivors.ALostRollLeavesARangeWithTheTargetThatHasServedIt`. No model has `recover`.
