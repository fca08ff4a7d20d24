# Status called a fenced cluster healthy

A model tester found it.

**How it showed.** After a cut-over out of Quorate every write was refused, and `quorate status --strict` said "Nothing is wrong".

**Cause.** The setting `read-only` came with the fence, and the node's checkup did not look at it.

**Fix.** A primary with that setting reports a problem of the kind `fence`, which refuses clients, so `status` exits with 3. It costs nothing.

**Test.** `test_a_cluster_that_is_fenced` in `tests/cluster/test_problems.py` failed without the fix. The model tester's script passes.

The same model tester found that `unfence` said "takes writes" where `read-only` was the nodes' own setting, since it never read the setting back. It now does, and fails.
`test_unfence_fails_where_the_nodes_own_setting_refuses_writes` failed without that.
