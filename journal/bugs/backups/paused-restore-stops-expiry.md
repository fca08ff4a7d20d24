# A paused restore stopped expiry and eviction

**How it showed.** A model tester froze a `restore --match` while it sent a large value. The shard kept its expired keys, and refused writes.

**Cause.** `MORE` took the guard of a plain import, though it applies nothing.

**Fix.** The buffer is apart from the guard.

**Tests.** `test_a_restore_that_pauses_inside_a_value_does_not_stop_expiry`.
