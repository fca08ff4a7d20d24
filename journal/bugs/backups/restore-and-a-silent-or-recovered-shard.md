# A restore failed at a silent primary, and succeeded after a recovery

A model tester found these.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A primary froze during a restore, and was replaced in 0.5 s. The tool waited twice for 30 s and exited with 1, so every shard refused clients | One try and all of the retries had the same 30 s, so the new primary was found and never tried. Each thread also began at the primary of the plan | The patience counts from the first failure, also for `END`. The threads share what they learn of a shard's primary |
| `recover` gave a loaded shard to a replica that had a tenth of the load. The restore exited with 0, and the shard served 4,100 of 40,000 keys | That replica had the restore's token, so it took `END` | A token names its tenure. `LOAD` and `END` fail if the shard's latest recovery began a later one, so the slots stay withheld |
| A replica stopped during a restore, slots then left its shard, and it was recovered. No later restore cleared its mark on those slots, so backups and the shard's `SCAN` failed for good | A restore can take only slots that the shard owns | Any restore at that shard drops the marks on slots that it does not own |

The second is decided at the shard, and not by comparing status as `migrate` does, since the tool could only have found out after the slots were served.

**Cost.** A silent primary still holds a restore up for 30 s. A recovery that lost nothing also stops it.

**Tests.** `test_a_restore_outlasts_a_primary_that_falls_silent`, `test_a_restore_cannot_end_at_a_shard_that_was_recovered_meanwhile` and `test_a_restore_clears_a_recovered_mark_on_slots_that_have_left` failed without the fixes. All of the model tester's scripts pass.
The last test first failed 4 runs of 20, by its own fault: the three lost nodes sometimes held most of the seats, and it did not expect the roll to be recovered first. It then passed 40 of 40.
