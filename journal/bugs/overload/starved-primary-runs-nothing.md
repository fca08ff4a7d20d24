# A starved primary ran no command at all

**Found by** runs on real machines, where a promoted replica on a starved host took 4 s for its first write and some clients waited 17 s. It was never traced there. The simulator then showed a like outage: a zone is lost while every fifth node shares its core with 100 busy loops, and some shard took no write in the 11 s that were watched.

**Cause.** A loop that comes 150 ms late has stalled, and then runs nothing until a round that began after the stall is committed. On a starved machine every turn is that late, so each round was spoiled by the next stall. That this was also the cause on the real machines is a guess.

**Fix.** Stalls during the round that follows a stall call for no further round, unless they last half of `evict-after`. The worst wait in that story is now 3 to 4 s, which includes the time of the write itself.

**Cost.** None in safety, since every reply still waits for its own round. A primary that is deposed during such a second stall leaves writes in doubt, where it would have redirected them.

**Tests.** `StarvedPrimaries.OneThatCannotGiveWayStillTakesWrites` and `StarvedPrimaries.AZoneFailsOverAndReturnsAmongThem`.
