# A gateway's confirmations and refusals did not fit the writes

Bugs: gateway-waitaof-vouches-for-lost-write, 26, suspects-once-repeat-refused-by-gateway and J18. Model testers found them.

**How it showed.** After a power cut and `recover`, `WAITAOF` vouched for a write that was gone. In a hand-over it got "cannot be used with replica instances". A shard short of
replicas refused a repeat of `ONCE`, and a read that was pipelined with a write.

**Cause.** The gateway knew which shards a client had written to, but not in which history. It sent `WAIT` to a node that might not lead. A tag made every request a write.

**Fix.** A shard's description names its latest recovery. The gateway keeps the epoch of each client's oldest write that no `WAITAOF` has covered, and answers 0 if a recovery came after it.
`WAIT` and `WAITAOF` carry an expectation, so only a primary with the slots and the recovery that the gateway's map shows will answer. They are asked again until they have their counts or
time out. A shard that refuses writes runs a tagged request that only reads, and stores nothing.

**Cost.** After a recovery, a client may get 0 for writes that survived.

**Tests.** `tests/cluster/test_gateway_confirmations.py`.
