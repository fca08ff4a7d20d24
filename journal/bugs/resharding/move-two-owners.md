# A move's source served a range again after the target had taken it

**Found by** the simulator, in one seed of 1.1 million (D1). A model tester then found the cause and showed it on real processes (`votes-move-two-owners`).

**How it showed.** During a resharding, with some datagrams lost, the source acknowledged `SET k new` while the target answered `GET k` with `old`. The write was gone once the source purged the range.

**Cause.** A copy's View named the outgoing move only while the *target's* record staged it and the target's primary was known. The source took a View without the move, under any later epoch, for its own drop or abandonment.
So it reopened the range if another of its ballots had been out when the copy ended, and it then heard of the target's addition before its own drop. A target whose primary it had no entry for did the same.

**Fix.** The View names the move for as long as the source's own record leaves it undecided. Only the target's address depends on news of the target, and it is needed only to begin. Both ways in are closed, and the comparison of epochs is gone. It costs nothing.

**Tests.** In `models/move.pml` the source now learns of its drop late, and `DRAFT_S15_TARGET_NEWS` breaks `one_owner`. The story `a_source_hears_of_the_targets_addition_first` plays the model tester's sequence,
and loses an acknowledged write under `S15_own_record`, which builds the View as before.

An earlier draft kept the old rule and added a second field to the View. That left a transfer which was still draining without its deadline whenever the target's primary was unknown.
