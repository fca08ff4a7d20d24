# A replica was admitted with seconds of work ahead of it

**Found by** reading, during [another fix](../storage/short-log-loads-slowly.md). A replica that had missed many slow commands, such as `COPY` of a large set, was admitted 16 ms after it was back.
It then went silent, held the shard's replies for half a second, and was dropped again.

**Cause.** Those commands are a few bytes each in the stream. The replica acknowledged them as soon as they were in its log, and applied them afterwards.

**Fix.** A commit mark beyond what a follower has acknowledged shows that the primary has not waited for it. The follower then applies first, and acknowledges afterwards. A copy in sync never sees such a mark, so its rounds are as quick as before.

**Cost.** A copy on probation answers later by the time that it takes to apply a round.

**Test.** `test_a_replica_does_the_work_that_it_missed_before_it_is_admitted` failed 6 runs of 6 without the fix. It needs folders in memory: five other forms, with a slower sync or a probation to serve, did not show the bug.
