# Status was silent about replicas that no peer could dial

**Found by** a model tester. Both replicas restarted at new addresses while their names kept the old ones. Status said that nothing was wrong, and the shard took no write after its primary's crash.

**Cause.** Replicas dial out, so they were in sync. Only their own `/ready` knew that no peer reached them.

**Fix.** A node that its peers have not reached in 10 s reports the problem `unreached`. The outage itself lasts until a name is right, since neither copy can dial the other. A name that goes wrong after the node has once been reached is not noticed.

**Test.** `test_status_names_the_replicas_that_no_peer_can_dial`.
