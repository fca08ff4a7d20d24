# A shard stayed down beside two whole copies when its lone heir was lost

A model tester found it. A primary and a replica died together, the third copy took over alone and lost its folder, and the two returned. A general crash just after such a take-over had the same effect.

**Cause.** Only a primary that dropped its replicas listed them as eligible.

**Fix.** From protocol level 4, a running replica that takes over alone lists its mates, with the end of what it inherited. The heir may have shown a later write to be absent, so a mate first cuts its log back to that place. `models/eligible.pml` has both steps, and `BREAK_S18_INHERITED` loses a write, as the simulator's `S18_inherited` does.

**Tests.** `LoneCopy.CopiesThatWereLostTogetherSucceedTheirLoneHeir` and `test_two_copies_that_died_together_succeed_their_lone_heir`.

**What stays.** A mate whose log is shorter than the heir's waits for an operator, since the heir may have shown the difference.

**Cost.** A lone heir is now like any lone primary: the voters confirm its reads, and it refuses a key that expires, until it has a logger or a second copy.
