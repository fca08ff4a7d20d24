# A gateway that reached no cluster replaced one that did

Bug: gateway-take-over-by-a-gateway-that-reaches-no-cluster. A model tester found it.

**How it showed.** The successor's only seed was an empty node with a password. The old gateway exited, and no client could log in.

**Cause.** A gateway with no login of its own counts as ready once any node has demanded a password.

**Fix.** The old gateway now sends the login with which it reads the map. A successor that has no map takes over only once a node of a cluster has judged that login. A gateway of 0.3.0 sends none, and nor does one that no client has logged in to.

**Test.** `test_a_successor_with_no_login_does_not_take_a_lone_node_for_the_cluster` fails on 0.3.0.
