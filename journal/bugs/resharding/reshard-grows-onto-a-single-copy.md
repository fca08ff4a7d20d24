# A resharding moved slots onto a single copy

**Found by** a model tester.

**How it showed.** One of two spares died as three shards of two copies grew to four. 4,096 slots moved to a shard of one copy.

**Cause.** A new shard waited only for the nodes that it already had.

**Fix.** A new shard gets its first slots only once it has as many copies as their shard. Status and `reshard` say that it waits.

**Cost.** The resharding waits for a spare. A copy that dies after the first range does not stop it.

**Test.** `test_slots_wait_for_a_new_shard_to_have_as_many_copies_as_their_own`.
