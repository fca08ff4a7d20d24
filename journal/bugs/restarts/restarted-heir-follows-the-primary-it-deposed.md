# A shard stayed down beside its intact old primary

The simulator found it on a full network. The cause comes from reading, since a change of timing had let that seed pass. An eligible copy claimed a take-over, restarted, and followed the old primary, which ended its proofs. The claim was then chosen, and named only the dead copy.

An eligible heir now lists the old primary as eligible, as [any lone heir](lone-heir-leaves-no-eligible-copy.md) does, at the same cost. `LoneCopy.SucceedsAnHeirThatRestartedAndFollowedItBeforeItsClaimWasKnown` tells it.

The model first lost a write with this rule. It had kept the old record's position through a take-over, where the code takes the heir's own.
