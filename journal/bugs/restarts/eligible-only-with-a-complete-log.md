# A dropped replica was promoted only if its log proved itself complete

**Found by** model testers, and by reading, once [dropped replicas could take over](../replication/dropped-replicas-are-not-promoted.md).

**How it showed.** A lone primary failed, and its shard waited for `recover` beside a replica that had every acknowledged write. That was so in three cases.

- The replica had lost power after it was dropped.
- It had restarted and linked to the lone primary, which failed before admitting it.
- It had stalled through a take-over, and so had never followed that primary.

**Cause.** The record named the copy, and the log had to prove that it ended where that copy had. A power cut leaves no such proof, and following a primary clears it. Only a log of the primary's own tenure was accepted.

**Fix.** The primary is paused before it claims to be alone, so it knows the position beyond which it has shown nothing. The record now carries that, and S18 asks only that the log reach it. No folder is trusted: an older one falls short.

**What stays.** A replica that never followed the heir is promoted only if its log ends exactly there. If it is shorter, the heir may have shown a write that it lacks. If it is longer, the heir may have shown one of its writes to be absent.
The replica and the voters see the same whether or not a client asked, so the shard waits (`BREAK_S18_TENURE` and `DRAFT_S18_BEYOND` in `models/eligible.pml`). A longer log could be cut first, which was not tried.
An heir that takes over alone lists no eligible copy, since its reads would then need the voters after every double failure.
So that shard needs `recover` if the heir's folder is then lost: four runs of four did, with and without load or a power cut. The manual had not said so. `lone_heir_is_lost_beside_two_whole_copies.py` shows it.

**Cost.** One more field in such a record, at protocol level 2.

**Tests.** Three stories of `LoneCopy`, one for each case, and the broken rule `S18_shown`. The model has `OLDER`.
