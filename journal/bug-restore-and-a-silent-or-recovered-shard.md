# A restore failed at a silent primary, and succeeded after a recovery

A model tester found both.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A primary froze during a restore, and was replaced in 0.5 s. The tool waited twice for 30 s and exited with 1, so every shard refused clients | One try and all of the retries had the same 30 s, so the new primary was found and never tried. Each thread also began at the primary of the plan | The patience counts from the first failure, also for `END`. The threads share what they learn of a shard's primary |
| `recover` gave a loaded shard to a replica that had a tenth of the load. The restore exited with 0, and the shard served 4,100 of 40,000 keys | That replica had the restore's token, so it took `END` | A token names its tenure. `LOAD` and `END` fail if the shard's latest recovery began a later one, so the slots stay withheld |

The second is decided at the shard, and not by comparing status as `migrate` does, since the tool could only have found out after the slots were served.

**Cost.** A silent primary still holds a restore up for 30 s. A recovery that lost nothing also stops it.

**Tests.** `test_a_restore_outlasts_a_primary_that_falls_silent` and `test_a_restore_cannot_end_at_a_shard_that_was_recovered_meanwhile` failed without the fixes. Both of the tester's scripts pass.
