# A shard that restarted from a snapshot forgot that it was followed

**How it showed.** A model tester stopped the backup, compacted a shard and restarted it. The shard dropped its old log, and the backup had a gap.

**Cause.** Only the time marks after the snapshot said that the shard was followed.

**Fix.** The snapshot's first piece says so too.

**Cost.** One more field in a snapshot, which 0.3.0 skips.

**Tests.** `test_a_shard_that_restarts_from_its_snapshot_still_keeps_its_log_for_the_backup`.
