# An interrupted pairing with a used cluster could not be finished

**Found by** a model tester.

**How it showed.** If one shard of the source had its `LEAD`, the next run stopped the other shard for good. If one shard of the standby had its `JOIN`, the next run refused.

**Cause.** The tool gave the standby the source's highest generation, which a lower shard took for a promotion. It also knew a cluster of its own only if all slots were still marked so.

**Fix.** The standby gets the lowest generation, and uneven generations are raised again. Shards that have joined do not count against the others.

**Test.** `test_a_pairing_that_reached_one_shard_can_be_repeated` and `test_a_used_cluster_that_has_half_joined_can_be_paired`.
