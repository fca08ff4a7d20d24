# A gateway's `PUBSUB NUMPAT` counted a pattern at each shard

**Found by** a model tester, who got 3 for one pattern of notifications on three shards.

**Cause.** The gateway added up the primaries' counts. That was wrong for any pattern that is in use at two primaries.

**Fix.** From protocol level 4 on, it asks `GATEWAY PATTERNS` and counts the union. Nodes give digests, since the right to count patterns is no right to read them. Below that level it still adds up.

**Test.** `test_a_pattern_counts_once_at_however_many_primaries`.
