# A restore wiped another cluster that had taken an address

**How it showed.** A model tester killed a primary during a restore, and started another cluster's spare at its address. The restore emptied that cluster, and exited with 0.

**Cause.** The tool believed the map of any node at an address that it knew. A plain backup did too, and the tester saw it save the other cluster's keys.

**Fix.** Every connection of both tools first checks the node's cluster, through `Session::bound_access`. So do a migration's, and those with which `reshard` and the other tools turn to another node. `set` and `user` had such a check already.

**Cost.** One more request on each connection.

**Tests.** `test_a_restore_leaves_alone_another_cluster_that_has_taken_an_address`, and `test_another_cluster_at_the_sources_address_is_not_copied`.
