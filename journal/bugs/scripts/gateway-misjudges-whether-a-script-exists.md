# A gateway misjudged whether a script still existed

A model tester found the first case, and reading showed the second.

**How it showed.** After a flush through another gateway and a new `EVAL`, `EVALSHA` got `NOSCRIPT`. And a user who lacked `SCRIPT EXISTS` could run a script that had been flushed.

**Cause.** The gateway took the no of the first shard that had had the script as final, and took `NOPERM` for a yes.

**Fix.** After a no, it asks the next such shard, and at last all shards. From level 4 it asks with `GATEWAY STORED`, which needs only the right to run a script by its hash.

A shard that is silent for 2 s still counts as having the script, since it would otherwise fail scripts on the healthy shards.

**Cost.** The first `EVALSHA` after a flush takes a round trip for each shard that had the script.

**Test.** `test_a_shard_that_has_lost_a_script_does_not_speak_for_the_others` and `test_a_flush_holds_for_a_user_who_may_not_ask_about_scripts`.
