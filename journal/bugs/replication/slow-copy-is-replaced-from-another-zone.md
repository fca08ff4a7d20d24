# A slow copy was replaced by a spare of another zone

**Found by** runs on real machines, where six shards came to have two copies in one zone.

**Cause.** A copy that stays on probation counts as stalled, and the rebalancer looked for the spare that was least like it.

**Fix.** While the shard takes writes and only one node has stalled, a spare on another host of that node's zone comes first. If that one stalls too, other zones are tried. A zone with no spare still borrows one, since a third copy anywhere is better than none.

**Test.** `Zones.ASlowCopyIsReplacedWithinItsZone`.
