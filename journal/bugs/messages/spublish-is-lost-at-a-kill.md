# A confirmed `SPUBLISH` was lost while its subscriber stayed open

**Found by** a model tester.

**How it showed.** After a primary was killed, a gateway's subscriber had missed 5 to 25 messages whose replies had counted it.

**Cause.** The heir gives the stored reply and sends nothing, and the gateway excused a primary that had failed.

**Fix.** The gateway closes a shard channel's subscriber unless the former primary has confirmed the end of the subscription. The excuse is deleted.

Seed 77 of the gateway's simulator showed a needless close on the way: a former primary's 2 s could count from an earlier question. They now count from the move.

**Test.** `test_a_shard_subscriber_is_closed_if_its_primary_dies_with_a_message_unsent` in `tests/cluster/test_moving_subscribers.py`. It replaces a test that demanded the old behaviour. The simulator and `test_gateway_faults.py` now give the shard channel a client of its own, so that a classic subscriber must still outlive a crash.

**Cost.** A shard channel's subscribers must connect again after a failover, as a node's direct clients must. They still stay through hand-overs and moves.
