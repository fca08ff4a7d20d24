# A rollback that the guard had stopped blocked later upgrades

**Found by** a model tester.

**How it showed.** After the guard had stopped a `helm rollback`, every `helm upgrade` said that another operation was in progress.

**Cause.** Helm 4.2 leaves a release pending when a hook of its rollback fails.

**Fix.** None was found in the chart, short of letting the hook edit Helm's own records. A rollback to the deployed revision ends the state. The guard and the manual now say so.

**Test.** `test_no_rollback_or_old_consent_removes_a_node_that_has_not_been_drained` follows that advice.
