# A restore that was paused while it read its backup wiped a later one

**How it showed.** A model tester who attacked the claims paused a restore before its plan. It woke after a second restore, and deleted 1,000 later writes.

**Cause.** A run took its numbers only after it had read the backup, which can take minutes.

**Fix.** It takes them first. A shard that did not answer then was at first asked again at the check, which [left a gap](restore-begun-during-a-failover.md).

**Tests.** `test_a_restore_that_is_held_up_by_its_files_yields_to_a_later_one`.
