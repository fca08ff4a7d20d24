# A shard retired though a new goal named it, and `reshard` then hung

**Found by** a model tester.

**How it showed.** A followed shard retires 10 s after it is emptied. A new goal came in that time, while the rebalancer was paused. The shard retired, and the command waited for good.

**Cause.** The primary kept its order to retire until its record changed. The tool had no end for a goal that is reached with another number of shards.

**Fix.** The primary drops the order once the goal names its shard. A retirement can still cross a new goal on the network, so the tool also fails once it has seen no resharding and a wrong count for 10 s. That last path has no test.

**Test.** `test_an_emptied_shard_does_not_retire_once_it_is_wanted_again` in `tests/cluster/test_true_reports.py`.
