# A gateway undid its own script flush

**Found by** a model tester. Amid a resharding, a script that clients called by its hash outlived 18 of 46 flushes, against 1 of 48 on 0.3.0.

**Cause.** A shard that the flush had yet to reach vouched for the script, so the gateway sent the body to flushed shards. A call that was under way, or queued in a transaction, also took the body past a flush. Until [an earlier fix](gateway-forgets-scripts-at-a-denied-flush.md), a flush emptied the gateway's cache, which hid the first of these.

**Fix.** A gateway never has a flush and such a body under way together. A shard's yes counts as silence if a flush has overlapped the question, so the gateway asks again. A flush waits for the bodies that have left.

**Wrong turn.** The first form sent only hashes during a flush. By reading, a flush that failed would then have given other clients `NOSCRIPT`. That form also let a flush wait without a limit.

**Cost.** A call that needs the body waits for a flush, for up to `--hold-time`. A flush waits as long for such calls, and then gets `TRYAGAIN`. A transaction that has queued such a body gets `EXECABORT` once a flush begins, even if the flush fails or the script is loaded again. A flush by a user who lacks the right has none of these effects, except below level 4, where the gateway does not know the rights.

**What stayed open,** until [flushes had marks](../../decisions/script-flushes.md). A gateway does not hear of a flush through another gateway. A busy script outlived 3 of 200 such flushes, and 108 of 108 on 0.3.0 (`gateway_undoes_a_script_flush_through_another_gateway`). These fixes were weighed by reading only.

| Option | Verdict |
| --- | --- |
| A shard does not store a body that a gateway has put in for a hash | Every later call there needs a question, and fails while the first shard is down |
| A flush makes two passes | A copy that is made between the passes can vouch for another |
| Each shard stores the name of its last flush, and takes a copy only from a shard with the same name | It should work, but changes the stored format, slot moves and the protocol |

**Tests.** Five in `tests/cluster/test_gateway_scripts.py`, from `test_a_call_that_was_queued_before_a_flush_brings_no_script_back` on. Four fail without the fix. `test_a_flush_that_fails_only_delays_a_call` guards against the wrong turn.
