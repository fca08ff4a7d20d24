# A wide pattern heard one shard's notifications through a gateway

**Found by** a model tester.

**How it showed.** `PSUBSCRIBE *:expired` heard about 100 of 300 expiries on three shards.

**Cause.** Only a name that began with `__key` was held at every node.

**Fix.** A pattern that could match an event's channel gets a twin at every node, which brings only notifications. To hold the pattern itself there would have made `PUBLISH` count the subscriber once for each shard, and sent each classic message once for each node.

**Test.** `test_a_wide_pattern_brings_every_shards_events_and_counts_once` in `tests/cluster/test_gateway_subscribers.py`.

**Cost.** Such a subscriber takes a link to each node even while notifications are off, and is closed whenever a subscriber to notifications would be. Nodes have two new commands, and a node of 0.3.0 is heard as before.
