# `PUBSUB NUMSUB` counted a subscriber to notifications once for each shard

A model tester saw a gateway give 3 for one subscriber on three shards.

**Cause.** The gateway added up the primaries' counts, and holds such a subscription at every primary.

**Fix.** For a channel of notifications it gives the highest count. Direct clients that listen at different primaries are therefore counted as one. `PUBSUB NUMPAT` had [the same fault](gateway-counts-a-pattern-at-each-shard.md).

**Test.** `test_a_subscriber_to_notifications_counts_once` fails on 0.3.0.
