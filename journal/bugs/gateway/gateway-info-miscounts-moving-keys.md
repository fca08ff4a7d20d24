# A gateway's INFO miscounted keys while slots moved

**Found by** a model tester, with a fixed set of keys and a resharding.

**Cause.** Each shard counted the slots that it had at its own moment, so a range could count twice or not at all.

**Fix.** Each question names its slots, as those of `DBSIZE` do, and the node counts only those or refuses. Unless the answers cover each slot once, the reply has `silent_shards`. Unlike `DBSIZE`, `INFO` does not ask again, since clients send it on each connection. So a count with that line is still approximate. Nodes of 0.3.0 also count slots that they have gained.

**Test.** `test_info_counts_each_slot_once_or_says_that_it_could_not`.
