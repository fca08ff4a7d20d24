# The restore that `recover` advised restored nothing

**How it showed.** A model tester recovered an empty shard under a running following backup, and ran the printed command. It returned to the empty state, and exited with 0.

**Cause.** The default time is the latest, and the backup had gone on.

**Fix.** If all the wanted slots have been through a recovery, the restore prints the spans and asks for `--until`. A restore of more slots keeps its default, so that one shard's recovery does not stand in the way of restoring a whole cluster.

**Tests.** `test_the_latest_time_of_slots_that_were_recovered_must_be_named`.
