# One pass over a huge value or a whole shard stalled that shard

**Found by** a model tester, and listed as a known issue of 0.3.0.

**How it showed.** `COPY`, `DUMP` or `KEYS` of tens of millions of elements kept a shard from answering for over 10 s.

**Cause.** A request may compute for 7 s, but only sorts, set algebra, `BITOP` and transactions looked at that limit.

**Fix, in part.** `KEYS`, `DUMP`, `SMEMBERS`, `HGETALL`, `HKEYS` and `HVALS` now look at it too.

**Cost.** Such a command that needs over 7 s now fails. `SCAN` and its like read the same data in steps.

**Test.** `LargeValueTest.AReadOfAWholeValueOrShardIsGivenUpInTime`, with a simulated clock.

**Still open.** `COPY`, `RESTORE` and the other passes have no limit. A limit at the primary would not be enough for `COPY`, since each replica makes the copy again and cannot give up. `COPY` needs a bound on the value's size, or a copy in steps. Neither was tried. `copy_outlasts_the_limit_of_a_request` shows the bug.
