# After an `EVAL` that met a move, `EVALSHA` got `NOSCRIPT` through a gateway

**Found by** a model tester: 41 such errors for 3,500 scripts in 55 reshardings.

**Cause.** The gateway noted that the shard for which it had sent the `EVAL` had the script. If the slot moved meanwhile, the script had run at the target.

**Fix.** A reply says where the script is only if the gateway's map has not changed since the request. Otherwise the next `EVALSHA` goes as an `EVAL` again, which is the only cost.

**Test.** `test_an_eval_that_follows_its_slot_is_not_taken_for_one_at_the_source` failed without the fix. Its first form paused the gateway, and passed without it.

**What is left.** The tester's script still gets 9 errors, where it got 41. By reading, the others are scripts that reach the source after it has sent its scripts to the target, and whose `EVALSHA` then follows a slot there.
The gateway would have to keep the body with each such request, and change the request when it is redirected. That was not tried.
