# Pending entries grew a full shard

**Found by** a model tester. At `maxmemory`, 60 groups read 100,000 entries each, and all copies went from 133 to 499 MiB in containers of 256.

**Cause.** Only commands with Redis's `denyoom` flag were checked. Sixteen others can add data: `XREADGROUP`, the claims, `SMOVE`, the renames, and those that set deadlines.

**Fix.** They have the flag `kMayGrow`, and fall under [the rule for scripts](../scripts/memory-scripts-grow-a-full-shard.md). A consumer is checked before it blocks, too.
Reads could grow a shard as well, since a sorted set of up to 8,192 members builds its order when it is first read. An overfull shard now frees that order after the command, and so sorts the set again for each read.

**Tests.** `Overfull.NoWriteOfTheTableAddsData` runs every write that lacks `kGrows` and reads the allocator's count, so a missing flag fails it. `test_requests_that_run_at_maxmemory_stop_within_the_container` uses a real node.

**Cost.** Far past `maxmemory`, a consumer gets `OOM` for new entries until some are acknowledged or deleted. It can still read its own pending entries again.
