# A gateway's dead link held a popped element for 20 s

A model tester found it.

**How it showed.** After a cut of 4 s, a pushed element left its list at once, and reached the blocked client 19 s later.

**Cause.** The gateway had sent the pop again on a new link. The node had not seen the old one close, and served that first. The reply was stored, but nothing woke the second send.

**Fix.** When a tagged wait ends, the node runs the next one with the same tag again. It gets the stored reply, or waits on in its place. This costs nothing that a client can see.

**Test.** `test_an_element_that_a_dead_link_has_popped_comes_at_once` in `tests/cluster/test_gateway_paths.py`.
