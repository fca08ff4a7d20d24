# A resharding by data left a new shard with no slots

**Found by** a model tester.

**How it showed.** One slot held two thirds of the data. Two shards grew to four, with 8,192, 8,191, 1 and 0 slots.

**Cause.** The large slot counted in every shard's quota, so the old shards never filled theirs.

**Fix.** Each slot that outweighs an equal share gets a shard to itself, its own if possible. The other shards share the rest.

**Cost.** None.

**Test.** `Resharding.OversizedSlotsGetAShardEachAndTheOthersShareTheRest`.
