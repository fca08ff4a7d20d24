# `reshard` at a cut-off node reported success

**Found by** a model tester.

**How it showed.** A spare that had missed a shrink to two shards said that the three shards were even.

**Cause.** The tool took any node's status, and a plan that is not confirmed calls no voters.

**Fix.** `Session::refresh` turns from a node that cannot reach the voters to one that can, or fails. `reshard` plans, follows and ends only on such a status. A node whose cut has just ended passes that check a moment before gossip reaches it. The tester aimed at that moment 17 times, and saw no wrong answer.

**Test.** `test_reshard_takes_no_word_from_a_node_that_is_cut_off` in `tests/cluster/test_true_reports.py`.
