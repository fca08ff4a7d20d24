# Some reads at a standby still deleted all due fields each time

**Found by** a model tester.

**How it showed.** Readers of a hash with 500,000 due fields kept the standby from following, if they used `MULTI` or `HRANDFIELD`, or if no field was left.

**Cause.** `EXEC` ended the hiding of due fields. The other reads deleted each field, and the rollback put each back.

**Fix.** No stale read deletes a field. A hash with no live field goes as one key, and one with few keeps a list of them until it changes.

**Test.** `test_no_stale_read_passes_over_all_due_fields_each_time`.

**Cost.** Each large hash has one more pointer.
