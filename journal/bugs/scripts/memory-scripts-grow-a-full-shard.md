# Scripts grew a full shard until it died

**Found by** a model tester. A script popped a job and then stored 20 KB. All 25,000 calls ran, and all three copies reached about 596 MiB in containers of 256.

**Cause.** As in Redis, a script that has written is no longer refused for memory. The only further bound was 32 MiB for each request, so any number of requests passed it. `allow-oom` had the same hole.

**Fix.** The rule is that a shard which is far past `maxmemory` (by 32 MiB or a 32nd), or whose budget is exhausted, lets no request leave its data larger.
`Parts::conclude` compares the keyspace allocator's count with that at the start, less what the commit would free, and undoes the request with `OOM`. The result decides, not the flags, so a script that frees more than it adds goes on.
Refusing right at `maxmemory` was rejected, since queue libraries need such scripts to work off the queue that has filled the shard.

**Tests.** `Overfull.*`, and `test_requests_that_run_at_maxmemory_stop_within_the_container`.

**Cost.** Unlike in Redis, `allow-oom` has a limit.
