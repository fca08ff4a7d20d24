# A shard that was added while the backup was away did not keep its log

**How it showed.** A model tester stopped the backup for 15 s, and added a shard, which then compacted. Those 15 s could not be restored for half of the slots.

**Cause.** A shard counted as followed only once a reader had reached it.

**Fix.** Each frame of a move says whether its source is followed.

A shard also stored that it was followed only with a write, so an idle one forgot at a restart. It now writes one time mark when a reader first comes.

**Cost.** One more field in a move's frame, which 0.3.0 skips.

**Tests.** `test_a_shard_that_is_first_written_while_the_backup_is_away_keeps_its_log`.
