# A copy that catches up passed its memory

**Found by** a run of CI on a slow, busy machine.

**How it showed.** A replica with a limit of 128 MiB loaded 90 MB, and began to catch up on 60 MB more. It stopped taking data, as [it should](smaller-copy-loads-past-its-memory.md), but its peak was 134 MiB. Sixteen runs on a quiet machine stayed under the limit.

**Trace.** A build that logged its resident memory in each turn showed that only the data was checked, and only after it had grown. The margin was 4 MiB, and three things passed it.

| What the check missed | Seen |
| --- | --- |
| One turn takes in up to 4 MiB, and the memory is read every 4 ms at most. A value of 1 MB costs 2 MB until the next reading purges the buffer that joined its chunks | 122.5 to 128.6 MiB in 7 ms, while the data grew by 2 MiB |
| The stream waits in memory for a slow log, and the primary sends up to 128 MiB ahead. The data need not grow at all | 153 MiB, with 30 MB of data and syncs of 100 ms |
| An entry is whole in the backlog, in that buffer and in the data at once | 189 MiB, for one value of 50 MB |

The guess from reading was that the follower applies too much in one step. Bounded steps would have mended only the first row, and could stop inside a group of entries.

**Fix.** A follower that is not in sync pays three bytes from a `StreamRoom` for each byte of stream, before it buffers the byte. Each reading of the memory fills that room anew, less what the unapplied stream will still need.
A follower that cannot pay closes its link, and dials again once its log has caught up. Each link may bring one frame unpaid, so that deletions still reach a full copy. A follower that is stuck inside one entry reports `too-small`.

Pausing the link would spare the new dials. It needs a new call in every host, and a paused follower would take its primary for silent.

**Result.** In 20 runs of each case on a busy machine, the peaks were at most 122.9, 121.7 and 73.0 MiB. With the replica stopped for 30 ms in every 34, the first case peaked at 123.0 MiB.

**Cost.** A copy needs free memory of three times the largest write that it catches up on. The pieces of a full copy are not paid for in this way: the primary's window bounds them, and the data is checked after each.

**Tests.** `test_a_copy_takes_no_more_data_than_its_memory_holds` is strict again. `test_a_copy_with_a_slow_log_catches_up_within_its_memory` and `test_a_copy_that_catches_up_takes_in_no_value_that_it_could_not_apply` fail on 0.3.1.
