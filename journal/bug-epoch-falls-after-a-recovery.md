# A slot's epoch fell after the recovery of a lost roll

**Found by** a model tester. One rack was down while the others were stopped and started. Those were then lost, and the rack was recovered. `FENCE` gave 13336840001 before and 10000080001 after.

**Cause.** A recovery skipped a million ballot numbers, which had been far more than the other side could use. Each cold renewal has since come to skip as many.

**Fix.** It skips a thousand cold renewals, and a hundred numbers for each second since the recovery before, or since 2026. The second part lets the later of two sides pass the earlier.

**Cost.** Epochs have 14 digits or more after such a recovery. They stay below 2^53 for some hundreds of recoveries, or for over two centuries.

**What remains.** The survivors cannot know the other side's epochs, so this is only a margin. It fails if that side made a thousand cold starts. If that side was recovered too, each of its cold starts uses up three hours or so of the time between the two recoveries.
Each further recovery of that side uses up 116 days, as a model tester showed. It has to pass the cold starts that its own survivors missed, so any margin that it takes can outrun a later side.
A clock that outran one cold start a second would pass 2^53 in ten days.

**Tests.** `Recovery.EpochsPassThoseOfColdStartsThatTheSurvivorMissed`, and the tester's script.
