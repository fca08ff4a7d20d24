# A gateway's subscriber missed messages at a hand-over

**Found by** a model tester.

**How it showed.** After 93 hand-overs, three open subscribers had missed 2 to 4 of 1,164 confirmed messages.

**Cause.** A node that already listened to a lane kept the place of its last heartbeat when the hub noted a new name. `GATEWAY COVERED` then claimed that name's earlier messages, so the gateway dropped them when its older links brought them.

**Fix.** The hub's note advances the listener's place. The tester's script then missed none in 97 hand-overs.

**Test.** `test_a_node_claims_no_message_from_before_a_subscription` in `tests/cluster/test_gateway_subscribers.py`.
