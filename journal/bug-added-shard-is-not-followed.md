# A shard that was added while the backup was away did not keep its log

**How it showed.** A model tester stopped the backup for 15 s, and added a shard, which then compacted. Those 15 s could not be restored for half of the slots.

**Cause.** A shard counted as followed only once a reader had reached it.

**Fix.** Each frame of a move says whether its source is followed.

By reading, one case remains. A shard stores that it is followed only with a write. So it forgets if it has had no write since the reader first came, and then changes its primary while the reader is away. The gap is reported.

**Cost.** One more field in a move's frame, which 0.3.0 skips.

**Tests.** `test_a_shard_that_was_added_while_the_backup_was_away_keeps_its_log_for_it`.
