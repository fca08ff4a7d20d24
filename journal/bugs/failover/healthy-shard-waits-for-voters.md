# A healthy shard stopped while the voters had no majority

A model tester found both `votes-move-stops-healthy-shard` and `votes-joiner-stops-healthy-shard` on real processes.

**How they showed.** With most voters dead, a range that had just been copied stayed stopped for good. And a replica that caught up and died again stopped its whole shard.

**Cause.** The copy began to wait for a change of the record, with no end to the wait if the ballot got no votes. An admission was even proposed without any, so it could not be taken back.

**Fix.** An admission always asks for votes first. A drop or an admission that is not proposed within two node timeouts is withdrawn: the range is served again, or the joiner is no longer waited for.
Asking for votes was not enough by itself, since the first try kept a joiner for as long as it was not FAIL.

**Cost.** An admission takes one more round trip and sync. A range whose drop meets a stall of over two node timeouts is copied again. If the majority is lost between the votes and the proposal, the wait remains, since the change may be chosen.

**Tests.** `Moves.ARangeIsServedAgainIfItsDropGetsNoVotes`, `Membership.AJoinerStopsNoShardWhileTheVotersAreOutOfReach`, and `S15_claimed` for a withdrawal that comes too late. `models/move.pml` has the withdrawal.

**What that broke.** A model tester made every sync take 1.2 s, and each drop was withdrawn before its votes could be saved. The limit now grows by twice the time that votes have lately taken,
up to 10 s more. `Moves.SlowVotersAreNotTakenForAbsentOnes` shows it. A range that is being written to may still be copied again on such disks, since its target has only `evict-after` to sync the last writes.
