# After a recovery, a dead node's log vouched for an earlier one

**Found by** the simulator, in a sweep of 4,000 seeds that favour restarts. Seed 100001045 lost an acknowledged write, and seed 100003881 showed a lone write.

## The lost write

**How it showed.** A cluster had once had its roll recovered. Later, a shard of two copies lost its primary to a power cut, and the heir took writes alone. The heir restarted, and died again before it could lead.
The old primary returned, and took over with "its log is the latest of the shard's logs". It was not.

**Cause.** Two mistakes met. The comparison of logs passed over every failed node for as long as the roll bore the mark of a recovery, though the operator had given up only those that were away then.
And the proof that some log lacks nothing was taken from that very node, with no check that the log was no later than the candidate's.

**Fix.** Only the nodes that the recovery left out are passed over, and a later log vouches for nothing. The second half also covers a failed node outside the record, whose log was counted and not compared.

**Cost.** A node that survives a recovery and then dies is waited for like any other.

**Tests.** `Changes.ALaterLogVouchesForNoEarlierOneAfterARecovery`, `Changes.ARecoveryGivesUpOnlyTheNodesThatItLeftOut`, and the seed's plan.

A model tester read a sibling: a node outside the record counted as heard, but its later log was passed over once it had failed. It now counts until the node is forgotten or replaced, and the error names it (`Changes.AnOutsidersLaterLogStillCountsOnceItsNodeHasFailed`).

## The lone write

**How it showed.** A primary came back on an older folder, whose log was still the shard's latest, and led alone. A read showed a write that no other copy had ever had.

**Cause.** A copy knows that its log's last primary was itself by the list of earlier copies, and the loader left out a copy of which the log proved nothing. The writes then passed for ones that it had received.

**Fix.** The loader lists every earlier copy. That also keeps a later run's proof from standing first in the list, where R3 looks for the copy that last wrote to the log.

**Test.** The seed's plan.
