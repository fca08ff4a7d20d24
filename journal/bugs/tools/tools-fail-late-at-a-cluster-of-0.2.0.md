# Two tools failed late at a cluster of 0.2.0

**Found by** a model tester.

**How it showed.** `restore` called a sound backup malformed, and `reshard` failed after it had moved every slot.

**Cause.** That release knows neither today's entries nor the fields of status for which `reshard` waits.

**Fix.** Both refuse a cluster at level 1 before they change anything, and name the ways on.

**Test.** `test_a_cluster_that_is_still_at_level_1_is_not_joined_until_its_last_node_is_upgraded`.
