# On a full shard, one client's transaction got a gateway's other clients OOM

A model tester found it. It is in 1ca9f06 too.

**How it showed.** While some clients retried `MULTI`, `SET`, `EXEC`, three in four of other clients' reads and deletions in that slot got `OOM`.

**Cause.** A node refused the `SET` as it was queued, and passed the refusal on to all that had arrived for the slot. On a gateway's link, that is other clients' requests.

**Fix.** A gateway's transaction is checked for memory only at `EXEC`, whose refusal is not passed on. The client gets `EXECABORT` with `OOM` as its cause, where it got a bare `OOM`.

**What failed.** Merely not passing the refusal on made `EXEC` say "previous errors", from which neither the client nor the gateway could tell that memory was the cause.

**Test.** `test_a_transaction_that_finds_no_memory_fails_no_other_client_of_its_gateway` in `tests/cluster/test_refusals.py` failed without the fix. The model tester's script passes.
