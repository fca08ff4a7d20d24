# FENCE fell after a recovery from restored folders

A model tester found it. All folders were put back from a backup that was three restarts old, and `recover` went on from them. `FENCE` fell from 33431520000 to 11113520000.

Their cold renewal went to the next million of ballot numbers, which passes only one forgotten restart. A cold renewal with no majority of sound folders now takes its number from the clock, as the recovery of a lost roll does. `EpochsRiseThoughTheFoldersAreFromSeveralRestartsAgo` shows it.

A model tester then showed the same with two snapshots of disks, which pass for sound while the third node is silent. That node's higher epoch also undid the recovery when it returned. So the clock is used too whenever a node of the map is silent. `EpochsRiseThoughSnapshotsAreRecoveredWithoutTheIntactCopy` shows it.

Such a cluster's epochs have 16 digits from then on. That includes one whose folders were only moved, or that came back from a power cut before all its nodes did.
A later recovery of lost voters passes those epochs only if the clock was not fast at that renewal.

A first attempt used the recovery's own number, whose margin for a wrong clock grew with each restart. `EpochsPassThoseOfColdStartsThatTheSurvivorMissed` caught that. A clock before 2026 or after 2200 is now ignored here.
