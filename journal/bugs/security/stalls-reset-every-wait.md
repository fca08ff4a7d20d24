# A recurring slow read hid a hung disk, and kept a moving range stopped

**Found by** a model tester, as two bugs. With one copy's disk hung and a read of 0.25 s twice a second, a shard took no write for as long as the reads went on, and status said that nothing was wrong.
With a move's target frozen and one such read a second, the range stayed refused.

**Cause.** When a primary's loop stalls, it may not blame others for that time. But each stall set the waits for followers, for its own disk and for a move's target back to zero. Any unconfirmed write also added twice the stall, which is meant for a command that the followers have yet to apply.

**Fix.** A stall takes its own length off those waits: they are timed by a clock that stands still meanwhile. The extra time is given only if the primary was taking writes when the stall began. A follower that is really late is now dropped on a busy primary too, which is the only cost.

**Tests.** `Stalls.DoNotHideAHungDisk` and `Stalls.DoNotKeepAMoveWaitingForASilentTarget` fail without the fix. In the model tester's scripts, writes now stop for 1.0 s, and the range for 2.6 s.

**What failed on the way.** The first fix gave the extra time whenever the stream had grown. A second model tester kept it growing with reads of expired keys. That form is checked only by the model tester's script, since the simulator's keys do not expire.

**With no pause between the slow reads,** that clock hardly ran, and a replica's hung disk stayed hidden for 10 to 30 s or more. But an answer to a round shows the follower's disk as it was after that round was sealed, however late the answer is read.
So the time between two such answers with no new sync now counts in full, once the primary's own disk has that sync. `Stalls.WithHardlyAPauseDoNotHideAReplicasHungDisk` fails without this.

**The primary's own disk** was timed by the stopping clock alone, so such reads hid its hang too. This was found by reading, and `Stalls.WithHardlyAPauseDoNotHideThePrimarysHungDisk` shows it.
A write goes on while the loop is busy, though not while the whole process is paused. So each stall now counts against that disk for up to a quarter of the deadline: one long pause still convicts no one, and four stalls with no sync between them do.
