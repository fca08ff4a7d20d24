# A restore that began during a failover wiped a later one

**Found by** a model tester.

**How it showed.** A restore began as a primary froze, and was paused while it read its backup. It woke after a later restore, deleted 1,000 acknowledged writes and exited with 0.

**Cause.** A shard that had given no number before the reading was asked again afterwards, and that number outranked the later run. A resharding during the reading did the same.

**Fix.** A run takes no number after the reading. It stops before it changes anything.

**Cost.** A restore that begins while one of its shards has no primary must be run again.

**Test.** `test_a_restore_takes_no_new_number_once_it_has_read_its_files`, for both paths.
