# Slow disks stopped a moving range, or had it copied again

**Found by** model testers. With `ack-after memory` and one replica of the target on a disk that took 2 s to sync, a range was stopped for 3 s (one_slow_disk_stops_each_moved_range).
With all disks at over a second, a range that was being written to was given up at its stop, and copied again. In the simulator, with syncs of 1.6 s, that happened to three ranges of eight.

**Cause.** The source stopped a small range before it had heard anything of the target's disks, and then allowed a fixed 2 s, where the target may need two syncs. Under `ack-after memory` no round waits for a sync,
so nothing dropped the slow replica until [it was late in saving the drop](../failover/lost-roll-amid-a-hand-over.md).

**Fix.** The range is served until the target has synced a first frame, which is never empty of a log record. Under `ack-after memory`, a replica that is half a second behind two other copies with a move's sync is dropped, and so usually goes before the stop.
The stop's limit grows with the waits that the source has seen, and does not run out while only its own rounds are left and they advance.

**What was weighed.** Counting a move's syncs in the rounds would have made every client of the target wait for the slow disk. A first rule waited a second from the request, and a disk that was just under that stayed and held up each range.

**Cost.** Each range takes one more sync of the target. A target that was slow and then dies keeps the range stopped for up to 6 s, not 2. With `ack-after memory`, a slow replica stays out while a range is being copied in. That first held for any staged move, so one that was stuck kept a healthy replica out (`Moves.AMoveThatIsStuckKeepsNoReplicaOut`).

**Tests.** `Moves.AReplicaWithASlowDiskGoesBeforeTheRangeIsStopped` saw stops of 3.1 to 3.6 s without the fix, and sees 0.54 s at most with it. `Moves.ARangeThatIsBeingWrittenToMovesAtTheFirstTryThoughAllDisksAreSlow` fails without it too.
In the model tester's script one range now waits 1.1 to 1.3 s, until the replica is dropped for saving its map slowly.

**A regression.** A model tester ran commands of a second each at the target, and a healthy replica was dropped for its disk.
The half second is now timed by the clock that stands still for such commands (`Stalls.OfAMovesTargetAreNotBlamedOnItsReplicasDisk`), and the rule no longer applies under `ack-after disk`.

**Still open.** A target with two copies cannot spare the slow one, and the range must be on both disks before it is served. So it still stops for up to four of that disk's syncs.
