# A gateway forgot its scripts at a flush that was denied

**Found by** a model tester. A user with no rights sent `SCRIPT FLUSH`, and other users then got `NOSCRIPT`.

**Cause.** The gateway emptied its cache before any node had judged the command.

**Fix.** It no longer empties the cache, since it uses a copy only after a shard has said that it has the script. That costs nothing.

**Test.** `test_a_flush_that_is_denied_costs_nobody_a_script`.
