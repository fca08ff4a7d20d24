# A migration hung or crashed at a server that did not answer

**Found by** a model tester.

**How it showed.** A source's replica froze during the cut-over, and the fence stayed up for good. With a replica at `maxclients`, the tool died of SIGSEGV.

**Cause.** With no password, connecting succeeds. The tool took each new connection that failed for a stale one, and called itself again.

**Fix.** It tries again once, and only if it began with an old connection.

**Test.** `test_a_replica_that_closes_each_new_connection_is_only_a_problem`.
