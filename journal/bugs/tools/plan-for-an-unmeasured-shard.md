# A resharding overfilled a shard that was loading

**Found by** a model tester.

**How it showed.** A shrink that had been refused was accepted while its target restarted. The target ended at 210% of `maxmemory`.

**Cause.** A shard with no primary counted as empty and unlimited.

**Fix.** The plan is refused if a target could not be measured, as it was for a source.

**Test.** `test_no_plan_is_made_for_a_shard_that_cannot_be_measured` in `tests/cluster/test_true_reports.py`.
