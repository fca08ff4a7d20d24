# `quorate reload` could not reach a node that had missed a rotation

**Found by** a model tester.

**How it showed.** A node was frozen while the cluster secret changed. The second `reload`, which the manual asks for, passed over that node, and the node stayed FAIL.

**Cause.** The node was cut off, so it wanted proof of the cluster secret. It knew only the old secret, which the operator had overwritten.

**Fix.** If a proof fails, the node reads its secret's file, and also accepts proof of what the file holds now.

**Test.** `test_a_second_reload_brings_back_a_node_that_missed_a_rotation`.
