# A gateway took 10 s to refuse a key that a migration held

**Found by** a model tester.

**Cause.** The gateway waited for a migration as for a failover.

**Fix.** It waits 2 s, as for a shard that is down. So a request that comes over 2 s before the end of a cut-over is now refused.
`quorate backup` still takes a minute to fail at such a cluster. That had no attempt.

**Test.** `tests/cluster/test_gateway_migration.py`.
