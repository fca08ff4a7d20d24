# A shard full of evictable keys refused writes

A model tester found it.

**How it showed.** A cache of small keys took values of 2 MB, and 7 of 30 small writes beside them got `OOM`, with 488,000 evictable keys left.

**Cause.** Each write had a fixed budget for eviction, which freed about 0.6 MB of small keys. Larger writes ran up a debt until it reached the 16 MB that may be lent.

**Fix.** The budget bounds only a search in vain. Freed bytes earn it back, up to 64 budgets for one write.

At first the steps that free a collection earned nothing, and another model tester got the same refusals from a cache of hashes.
A unit of work for each 8 bytes also paid only where nearly every expiring key was evictable, so a byte now earns two.

**Cost.** The write after a large one can wait for the search, which a model tester saw take 0.5 s after 8 MB on a busy machine. Values of many megabytes in a row can still outrun the eviction of tiny keys.

**Test.** `test_eviction_keeps_pace_with_large_values` in `tests/cluster/test_eviction.py` failed without the fix.
