# A restore wiped another cluster that had taken an address

**How it showed.** A model tester killed a primary during a restore, and started another cluster's spare at its address. The restore emptied that cluster, and exited with 0.

**Cause.** The tool believed the map of any node at an address that it knew. A plain backup did too.

**Fix.** Every connection of both tools first checks the node's cluster, through `Access::vet`.

**Cost.** One more request on each connection.

**Tests.** `test_a_restore_leaves_alone_another_cluster_that_has_taken_an_address`.
