# `migrate` exited with 0 after the target had lost a shard

A model tester found it.

**How it showed.** While `migrate --follow` was ready, a shard of the target lost its folders, and `recover` brought it back empty. The cut-over succeeded with a third of the keys missing.

**Cause.** The tool took a Quorate target never to lose a write, which a recovery may do.

**Fix.** Status lists each shard's latest recovery. The tool notes those and the cluster's id before it writes, and each inspection compares them, the one inside the cut-over too. A change is an obstacle for good, and its text says to start again.

**Cost.** One `STATUS` for each inspection. A recovery that lost nothing also ends the migration. A node of 0.2.0 lists no recoveries, so there only a new id is seen.

**Test.** `test_a_target_that_was_recovered_is_not_cut_over_to` in `tests/migration/test_sound_target.py` failed without the fix.
