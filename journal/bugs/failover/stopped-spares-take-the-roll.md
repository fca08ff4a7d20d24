# Stopping the spares after a shrink lost the roll

**Found by** a model tester (`votes-stopped-spares-take-the-roll`). After a shrink to one shard, SIGTERM to the six spares left no majority, and the next crash needed `recover`. SIGTERM to two primaries of three also skipped the hand-over.

**Cause.** "Most seats are leaving" was taken for "the cluster is stopping". And a lent seat stayed on a spare, because having a seat ranked above holding a shard.

**Fix.** The cluster is stopping only if no more than half of its copies stay, too. A node that holds a shard is seated before a spare. That costs one more renewal after a shrink.

**Tests.** `Membership.MostVotersThatStopTogetherHandOverIfMostCopiesStay` and `Membership.TheSparesOfAShrinkHoldNoSeats`.
