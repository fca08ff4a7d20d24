# A rollback or an old `shrinkTo` removed pods that held shards

**Found by** a model tester.

**How it showed.** Helm exited with 0, and removed 9 of 21 pods.

**Cause.** The only guard compared two numbers when the chart was rendered. A rollback renders nothing, and Helm keeps `shrinkTo` for good.

**Fix.** A hook asks the cluster itself before each rollback and each shrink. Revisions that the chart of 0.3.0 made cannot get the hook, since Helm runs the hooks that it stored with them.

**Test.** `test_no_rollback_or_old_consent_removes_a_node_that_has_not_been_drained`, in `make kubernetes-test`.

**Cost.** A rollback needs a node that answers, or `--no-hooks`.

A second model tester found that the first form of the hook passed if it asked a pod that had not joined. `test_the_guard_takes_no_word_of_a_node_that_is_in_no_cluster` shows that.
