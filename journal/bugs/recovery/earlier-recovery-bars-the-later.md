# An earlier recovery stopped the later one

**Found by** two model testers, on real processes.

| Bug | How it showed |
| --- | --- |
| earlier-recovery-bars-the-later | One rack was recovered and failed again. Another was recovered, and took writes. When the first booted, it stopped the second half of the time, and served old data |
| one-node-of-a-dead-recovery-bars-the-live-cluster | A single node of the first was enough to stop the second |
| gateway-misses-a-second-recovery | A gateway that had followed the first never followed the second |

**Cause.** [The rule for two recoveries](survivor-misses-the-new-id.md) ordered them by the random bits of their ids, and gateways had no rule. A side that had been recovered twice also beat any that was recovered once.

**Fix.** The roll has the time of its recovery. Each recovered side that serves tells the other that time, and the earlier stops. `GATEWAY MAP` gives it too, and gateways use the same comparison.
Without both times, as after a recovery by the release before, the count in the ids decides.
At first equal counts then stopped neither side, and a model tester showed both taking writes. The side that has a time now wins that tie (`ClusterSide.ARecoveryWithNoTimeReplacesOnlyALowerCount`).
A side that the release before recovered stops no one.

The time was not put into the id. Gateways of the release before leave 24 bits free, and two sides that were recovered in the same tick would share an id.
Nor must a side show that it has a majority before it stops the other. A recovered cluster that has just restarted would then let the side that it left out serve old data. So a survivor that boots still stops a cluster to which an operator has gone back.

**Cost.** The order rests on the two sides' clocks. A gateway asks for the map of each node of another side that it meets.

**Tests.** `Recovery.OfTwoRecoveriesOfOneClusterTheEarlierStops`, `test_a_gateway_follows_the_later_of_two_recoveries_and_does_not_go_back`, and the three scripts.
