# A gateway stayed with the nodes that a recovery had left out

Bug: gateway_stays_with_barred_nodes. A model tester found it.

**How it showed.** One rack was cut off and recovered, while a gateway reached both sides. When the cut healed, the other nodes stopped serving. The gateway stayed with them and gave errors for good.
Its subscribers, and those at the barred nodes, stayed open and heard nothing.

**Cause.** A gateway keeps no link to a failed node, and turns to its seeds only when no node answers. To the old side the survivors had failed, so the gateway never saw the new cluster id.
Being barred closed a node's slots, but classic messages need no slot.

**Fix.** A barred node's map for gateways lists the failed nodes too. That also works when no seed has survived, which falling back to the seeds would not.
The node closes its subscribers, and refuses to subscribe or publish. A gateway closes its own when it follows a recovery, since it may do so before their nodes are barred.

**Cost.** None. Until the two sides reach each other, a gateway that has both stays with the one that it was on.

**Test.** `test_a_gateway_leaves_the_nodes_that_a_recovery_has_left_out` in `tests/cluster/test_gateway_paths.py`.
