# A blocked path stalled a resharding

**Found by** model testers: one on real processes, and one by reading.

**How it showed.** A source could open no link to its target's primary. The move was abandoned and begun again for ever, though both shards were healthy.

**Cause.** Nothing told a target that was never reached from any other failed move.

**Fix.** After four such tries the source asks the target's first replica to lead, and again after 8, 16 and so on, in case the cause lies elsewhere. It takes the replicas in turn, since a model tester blocked the path to the first one too.

**Cost.** A planned hand-over. A target that has no replica, or a source that can dial no one, still stalls.

**Test.** `Moves.ABlockedPathBetweenTwoPrimariesIsGoneRound`.

Where no replica can go round it, `quorate status` said that nothing was wrong. The source now shows a `stalled` problem from its fourth failed try until a range gets through, and `quorate reshard` prints it
(`Moves.StatusNamesABlockedPathThatNothingCanGoRound`, and the model tester's script). The move itself still needs the path.

## A detour that lost large messages

A message by way of a third node was wrapped first and cut into datagrams afterwards, and the third node ignored the reassembled wrapper. So with scattered slots, a replica that its primary could reach only that way never saved a drop, and was evicted.
The message is now cut first (`Moves.OneBadPathInTheTargetStopsNoRangeOfScatteredSlots`).

## A target with no replica

From level 4, a target that gets no offer dials the source and asks for one. That also serves a source that can dial no one. Each range then begins about a second late. `test_slots_move_to_a_single_copy_that_their_source_cannot_dial` shows it.

If neither node can dial the other, the resharding still stalls (`blocked_path_to_a_single_copy_stalls_reshard`). A third node would have to carry the link, which was not tried.
