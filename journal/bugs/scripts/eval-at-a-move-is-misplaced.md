# After an `EVAL` that met a move, `EVALSHA` got `NOSCRIPT` through a gateway

**Found by** a model tester: 41 such errors for 3,500 scripts in 55 reshardings.

**Cause.** The gateway noted that the shard for which it had sent the `EVAL` had the script. If the slot moved meanwhile, the script had run at the target.

**Fix.** A reply says where the script is only if the gateway's map has not changed since the request. Otherwise the next `EVALSHA` goes as an `EVAL` again, which is the only cost.

**Test.** `test_an_eval_that_follows_its_slot_is_not_taken_for_one_at_the_source` failed without the fix. Its first form paused the gateway, and passed without it.

**What was left.** The model tester's script still got 9 errors, where it got 41. By reading, the others are scripts that reach the source after it has sent its scripts to the target, and whose `EVALSHA` then follows a slot there.

## The second fix

The gateway's simulator confirmed that reading. Its scenario `evalsha_follows_a_moved_slot` runs a script at a shard that has just given slots away, and then an `EVALSHA` on one of those slots. Without the fix (`script_body`), seed 21 is the first to get `NOSCRIPT`.

| Option | Verdict |
| --- | --- |
| Send an `EVAL` when `NOSCRIPT` comes back | Rejected by reading. `NOSCRIPT` is a final reply, so the writes that the client has pipelined behind the script have run by then, and the script would run after them (N7). The scenario has such a write |
| Always send `EVAL` | Rejected. Each call would carry the body, and the node would hash it |
| The request shares the cached body, and goes as an `EVAL` to any shard but the one that is known to have the script | Chosen. It needs nothing from nodes, and costs a reference count |

The model tester's script stops at its first errors. It got 2 with the old program, and none in three runs with the new one.
