# Subscribers at an old source stayed open after a promotion

**Found by** a model tester.

**How it showed.** Eight subscribers of four kinds, at a node and a gateway, heard nothing for 20 s while the new source confirmed messages.

**Cause.** A change of role ended waits and watches, but no subscription.

**Fix.** `Messenger::follow_role` closes a node's subscribers when its slots stop being a source's. A primary also appends a notice of loss to every lane, which reaches the spares. A standby still accepts new subscribers, since 0.3.0 does and an application may listen at both sides. So a client that subscribes again at the old source hears only what is published there.

**Test.** `test_subscribers_are_closed_when_their_cluster_stops_being_the_source` in `tests/cluster/test_deaf_subscribers.py`.
