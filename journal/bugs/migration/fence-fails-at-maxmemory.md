# The marked fence could not be raised on a full Redis 7.0

**How it showed.** A model tester found it in the fix for a late cut-over, before any release.

**Cause.** The fence used `MULTI`, in which a full Redis 7.0 queues nothing.

**Fix.** The two commands go in one packet instead.

**Tests.** `test_a_source_that_is_at_maxmemory_is_followed`, when it is run against Redis 7.0.
