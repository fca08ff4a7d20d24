# An old source served just after it restarted

A model tester found it. A source was killed, its standby was forced, and the source restarted with the new one in reach. It acknowledged 58 writes and gave 179 old reads before it stopped.

## Cause

A primary served by its stored role, and only then asked the other side.

## Fix

Rule B11. A primary that nobody vouches for waits for the answer, or for 20 s with no sign of life. Each batch of replication carries the assurance, so a failover does not wait, and the heir of a waiting primary waits too. A replica that has no primary asks by itself, since it may outlive the rest of its shard.

The first version checked only the slots that a shard owned at its start. Reading it again showed that those of a move which was just ending escaped.

A mark in the stream was rejected, since a lone copy cannot write one. Timing each process from its own start was rejected, since a failover soon after a rolling restart would then wait. An accepted connection is no sign of life, since proxies accept them for dead nodes.

The cost is availability. A shard whose copies all restart waits a few round trips, or 20 s if its standby is dead, or until an operator acts if its standby only refuses. A shard of one copy pays that at every restart. A source that restarts while cut off from its promoted standby still serves after 20 s. Each batch has one more byte.

## Tests

See `test_an_old_source_stops_whatever_its_heir_has_done`, `test_a_restarted_source_waits_for_a_standby_that_shows_life`, `test_a_copy_that_outlives_its_shard_hears_of_the_promotion`, and the stories and switches of B11. `test_a_failover_does_not_wait_for_the_standby` guards the other side of the rule.
