# A following backup read on across a recovery

**How it showed.** A model tester stopped the backup, dropped a replica, wrote a key, lost the primary and recovered the shard from that replica. The backup then went on with no gap. A restore to a moment just after the write succeeded, and lacked it.

**Cause.** A feed noticed a recovery only if the reader's cursor lay in the dropped part of the stream. An earlier cursor was still in the shard's history.

| Option | Verdict |
| --- | --- |
| The tool compares the recoveries that status lists | Every reader of a feed would need it, and a slot may have passed through the recovered shard since the cursor |
| The new primary writes a mark into the stream | A primary that dies before the mark is on its disk leaves none |
| Send the changes up to the recovery, and only then a loss | The gap would be shorter, but no round vouches for their times, and the record remembers only eight recoveries |
| Refuse to start before the tenure of the latest recovery | Chosen, as rule C5. The record already has that tenure, and every start passes through one function |

**Cost.** A recovery that lost nothing also leaves a gap and takes a new base, since no node can tell that it lost nothing. If the recovery of a lost roll took stray slots from a shard, that shard's next change of primary costs one needless gap.

**Tests.** `test_a_moment_whose_writes_a_recovery_dropped_unread_is_refused` failed before. A story catches `C5_recovery`.
