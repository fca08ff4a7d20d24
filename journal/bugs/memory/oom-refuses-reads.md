# Reads and deletions got OOM behind a refused write

Bug: J29. An earlier reading of the code found it, and a model tester confirmed it.

**How it showed.** On a full shard, a pipeline of `SET`, `GET` and `DEL` for three keys of one slot got `OOM` three times.

**Cause.** Two promises met. Reads and deletions go on when a shard is full; and requests behind a refused one are refused too, so that a retry keeps their order. The second was applied to the whole slot.

**Fix.** Behind `OOM`, order is kept by key. A plain command that adds no data runs unless it shares a key with a request that was refused, first or in turn. A refused script or transaction stands for all keys of its slot.

**Cost.** Both promises cannot hold in full for a deletion of another key: it either runs ahead of the retry, or does not run. It now runs, as it does in Redis. A program that relied on the refusal needs `MULTI`. Other refusals are unchanged.

**Test.** `test_reads_and_deletions_of_other_keys_go_on_behind_a_write_that_a_full_shard_refused` in `tests/cluster/test_refusals.py` failed without the fix. The script J29 passes.

**Second reading.** A model that did not write the fix confirmed the narrower promise. For `SET a` and `DEL b` in one pipeline, the two promises demand opposite replies, so one had to yield, and the list of faults names "they run" as right.
The order of each key's requests still holds, and nothing is promised about the order of two keys' effects outside a transaction. A program that pipelines a write and then a deletion of its source can lose that data if it never retries. The changelog gives that as a step.
