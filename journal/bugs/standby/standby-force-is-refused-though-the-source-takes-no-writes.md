# A force was refused though the source took no writes

**Found by** a model tester.

**How it showed.** A shard of the source gave `NOREPLICAS`, and a shard of the standby was down. `promote --source-gone` changed nothing.

**Cause.** The tool took a source that answered for one that served.

**Fix.** It first sends the source a step that changes nothing, and that must be let in as a write.

**Test.** `test_a_source_that_refuses_writes_does_not_bar_a_partial_force`.
