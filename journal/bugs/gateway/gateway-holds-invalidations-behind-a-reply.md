# A gateway held invalidations behind another shard's reply

A model tester found it.

**How it showed.** One write waited for a frozen shard, and node-redis answered from its cache with an old value of a healthy shard for 26 s.

**Cause.** An invalidation queues behind every earlier reply, since one of them may hold the old value.

**Fix.** The invalidation keeps its place. If it is still there after 250 to 500 ms, a null overtakes the replies and empties the cache.

**Cost.** A client with so slow a reply can lose its whole cache.

**Test.** `test_a_reply_that_waits_for_one_shard_leaves_no_old_value_of_another_in_a_cache`.
