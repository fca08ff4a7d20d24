# A drain was called refused after it had begun

**Found by** a model tester.

**How it showed.** Another node froze during a drain. The command failed with "that would leave 5 nodes", but its node stayed draining.

**Cause.** The count of the other nodes was checked at every poll.

**Fix.** It is checked only while a node has yet to be told. Any error after the first answer says that the drain goes on.

**Test.** `test_a_drain_that_has_begun_is_not_called_refused` in `tests/cluster/test_true_reports.py`.
