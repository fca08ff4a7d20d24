# Open finds in scripts, older maps and pops

**Found by** a model tester. Each has a script in `tests/known/bugs/`. The fixes below were weighed by reading only, and none was tried.

The [first](../bugs/repeats/keys-repeats-a-shard-that-was-only-followed.md), the [second](../bugs/scripts/redis-py-repeats-a-change-of-functions.md) and the [last](../bugs/clients/node-cuts-a-half-closed-batch.md) have since been fixed.

| Script | Cause | Possible fix |
| --- | --- | --- |
| `keys_lists_a_shard_twice_after_a_restart_with_no_resharding` | `KEYS` covers the slots that a node held before its restart | To leave them out would make a client with an old map miss keys with no error. A node would need to know which slots any map gave it as a primary |
| `function_load_and_delete_succeed_twice_for_redis_py_after_a_growth` | A node takes the repeat for a client that starts over | A time limit after the growth would stop an idle client half way again |
| `gateway_says_noscript_after_an_eval_at_a_shard_that_ran_it_before_a_flush` | The list of shards that ran a script outlives another gateway's flush | The gateway could check the other shards after a `NOSCRIPT`, but must keep the client's order |
| `gateway_fails_an_evalsha_once_after_its_user_loses_eval` | A call with no key in a transaction goes as an `EVAL` | The gateway could send the hash if every shard has the script, once that list can be trusted |
| `node_drops_a_remote_half_closed_batch_at_a_pop_that_need_not_wait` | A node runs no command that may block and pop for a remote client that has closed its sending side | A node cannot tell that client from one that has gone, and a pop for the latter loses an element |
