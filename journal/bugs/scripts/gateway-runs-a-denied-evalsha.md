# A gateway ran EVALSHA for a user who was denied it

**Found by** a model tester. Release 0.3.0 has it too.

**How it showed.** A user with the right to `EVAL` but not to `EVALSHA` called its script by hash at another shard. The script ran, even after a flush.

**Cause.** The gateway sends such a call as an `EVAL`. It first asks whether the script exists, and took `NOPERM` for a yes.

**Fix.** `GATEWAY STORED` names the client's command, so that the node judges that very right. After a `NOPERM` the gateway sends the call unchanged, and the node refuses it.

**Test.** `test_a_user_who_is_denied_a_call_by_hash_is_refused_at_every_shard` in `tests/cluster/test_gateway_scripts.py`.

**What remains**, by reading only. The right is not judged below protocol level 4, or if no shard answers the question. The script still runs only for a user who may send it with `EVAL`.
