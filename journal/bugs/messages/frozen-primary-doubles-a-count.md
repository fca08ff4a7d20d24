# A frozen primary's subscribers were counted twice

**Found by** a model tester. Release 0.3.0 has it too.

**How it showed.** After a frozen primary had been replaced, a gateway's `PUBLISH` gave 2 for one subscriber, still 90 s later. Each message was delivered once.

**Cause.** A hub counts the subscribers of every node that last said that it leads a shard. The frozen node kept its link, and never said otherwise.

**Fix.** When a node says that it leads a shard, the hub drops any other node's claim to that shard. Each node repeats its claim every second, so a former primary that wakes takes the claim for a second at most.

**Still open.** A count can be off for a moment at a hand-over or a resharding. A model tester showed that the fix has a cost: in 5 of 13 wakes, `PUBLISH` counted 0 for up to 0.85 s, where it used to count 2. `woken_primary_hides_its_successors_subscribers.py` shows that.
The fix stays, since the old count was wrong for as long as the node was frozen. A hub could rank the claims by their epochs, but those are not in the frame. That was not tried.

**Test.** `test_a_subscriber_is_counted_once_while_its_former_primary_is_frozen` failed 19 times of 20 without the fix. Two earlier forms of it, with one gateway and three shards, did not show the bug.

**Later.** A gateway now counts by [one log and its roster](../../decisions/one-log-for-messages.md). `tests/cluster/test_gateway_counts.py` has replaced the scripts.
