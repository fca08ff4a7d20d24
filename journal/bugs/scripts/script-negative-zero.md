# A script that subtracted an amount of 0 failed half way

**Found by** a model tester. `redis.call('HINCRBY', key, 'balance', -fare)` with a fare of 0 got "value is not an integer", and the script's earlier writes stayed.

**Cause.** Lua's negative zero was passed to the command as `-0`.

**Fix.** It is passed as `0`, as Redis and Valkey do. The manual now lists the smaller differences that the model tester noticed in the libraries.

**Test.** `AnswersTest.AScriptsZeroHasNoSign`, which failed before the fix.
