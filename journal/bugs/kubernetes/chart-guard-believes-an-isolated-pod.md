# The chart's guard believed a pod that was cut off

**Found by** a model tester.

**How it showed.** A pod lost the bus's UDP before the cluster grew. The guard asked that pod, and let the new shard's pods go.

**Cause.** The guard only required that status list some node.

**Fix.** The guard also refuses a status with the problem `isolated`, or with an in-sync copy that is not among its nodes.

**Test.** `test_the_guard_takes_no_word_from_a_node_that_is_cut_off`.
