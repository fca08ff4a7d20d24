# `recover` waited for ever for a snapshot

**Found by** the simulator, in seed 200007989. It was a regression, from the fix that made `recover` wait for a survivor whose data is in memory alone.

**How it showed.** A node had all of its full copy when the shard's other copies were lost. `recover` said that the node had yet to write a snapshot, and never stopped saying so.

**Cause.** The copy's last piece held writes that were not confirmed yet. A snapshot is published only once the commit mark has passed its pieces, and with no primary no mark comes.

**Fix.** A copy whose snapshot lacks nothing but that mark is at rest, so `recover` can choose it. It commits its own tail as it leads, and then publishes. This costs nothing.

**Test.** `Survivors.AFullCopyThatEndsInUnconfirmedWritesIsChosen` fails without the fix, and the seed now passes.
