# A shard full of evictable keys refused writes

A model tester found it.

**How it showed.** A cache of small keys took values of 2 MB, and 7 of 30 small writes beside them got `OOM`, with 488,000 evictable keys left.

**Cause.** Each write had a fixed budget for eviction, which freed about 0.6 MB of small keys. Larger writes ran up a debt until it reached the 16 MB that may be lent.

**Fix.** The budget bounds only a search in vain. Freed bytes earn it back, up to 64 budgets for one write.

At first the steps that free a collection earned nothing, and another model tester got the same refusals from a cache of hashes.

**Cost.** The write after a large one can wait some tens of milliseconds. Values of over about 40 MB in a row can still outrun the eviction of tiny keys.

**Test.** `test_eviction_keeps_pace_with_large_values` in `tests/cluster/test_eviction.py` failed without the fix.
