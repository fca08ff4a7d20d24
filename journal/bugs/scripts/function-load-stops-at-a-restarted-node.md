# redis-py's change of functions stopped at a restarted node

**Found by** a model tester. It was a gap in [an earlier fix](function-load-stops-half-way.md), and was in no release.

**How it showed.** After a growth and a restart of the client's first primary, `function_load()` reached two of four shards.

**Cause.** A node let redis-py start over only if that run of the node had seen the growth.

**Fix.** A node also allows it if its first whole map shows that a shard has given slots away.

**Test.** `test_a_restarted_node_lets_redis_py_start_over_only_after_a_growth` in `tests/clients/test_scanning.py`.

**Cost.** redis-py's deliberate repeat of a change within 30 s now succeeds at such nodes too, also after a move that added no shard. That stays an open bug. A node cannot tell the repeat from a client that starts over, since a pool may bring either on a new connection.

**Not tried.** A failover between the client's tries loses the note of the latest change.
