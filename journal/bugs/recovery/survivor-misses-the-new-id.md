# A survivor that missed its cluster's new id was stranded

**Found by** a model tester, on real processes. Another had read that a node which joins the abandoned side is never stopped.

**How it showed.** A node answered the roll call of `recover`, and was killed before it heard the outcome. Started 12 s later, it was neither taken in nor barred, and its shard's only copy stayed out of reach.

**Cause.** Only the node that was asked told the survivors, from memory and for 10 s. The others knew only who had been left out, by marks on the entries that the map had at the time.

**Fix.** The roll lists the survivors. Any node tells a listed one the new id, and bars every other node of the old cluster. A listed node that holds a later roll of the old cluster has gone on with that side, and is barred too.
The absence of a mark was not taken as proof of a survivor, since a node can hold the roll before it has every entry.

**Cost.** After a recovery the roll is 20 bytes longer for each survivor.

**Tests.** `Recovery.ASurvivorThatMissesTheNewIdJoinsWhenItReturns` and `Recovery.ANodeThatJoinedTheSideThatWasLeftOutStopsToo`.

## Two recoveries of one cluster

A model tester recovered two sides apart from each other. When they met, neither id was the later, so both took writes for good. The greater id now prevails, and the other side is barred with its data untouched (`Recovery.OfTwoRecoveriesOfOneClusterOneStops`).
That need not be the side that the operator recovered last. A gateway of the barred side gives errors until it is restarted.

## A roll call that outlasted its caller

The simulator's seed 107002891 got no answer to `RECOVER` for 15 s. A few late answers had stretched the node's timers eightfold, and the roll call waited that long for a dead node. Stretching now takes it to 8 s at most (`Timing.AnOperatorsRollCallIsNotStretchedWithoutBound`).

## Still open: replacements that join a late survivor

A model tester started empty nodes beside a survivor that had missed the new id, while the other survivors were stopped. They joined the old id, and were barred when those returned, so they had to be emptied again
(`tests/known/bugs/replacements_join_a_late_survivor.py`). Telling them the new id was considered and not built. The survivors cannot tell them from nodes that joined the abandoned side, whose records they would bring along.
