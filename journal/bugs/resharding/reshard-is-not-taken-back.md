# Taking a resharding back was ignored

**Found by** a model tester.

**How it showed.** `reshard --shards 3` said that the shards were even and exited with 0, while a shrink to two had yet to move its first range. The cluster ended with two shards.

**Cause.** The tool returned on an empty plan, though another goal was in force.

**Fix.** While another goal runs, the tool confirms its own and follows it.

**Test.** `test_a_resharding_is_taken_back_before_its_first_move` in `tests/cluster/test_true_reports.py`.
