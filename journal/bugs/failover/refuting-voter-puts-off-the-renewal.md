# A voter that refuted each FAIL put the roll's renewal off for good

**Found by** the simulator. In ten seeds of twenty, no renewal came in 10 s.

**Cause.** Each refutation made the roll right again, and the next FAIL began the wait for elections anew.

**Fix.** When the same need arises a third time, with under 10 s between, the wait does not begin again.

**A first attempt** kept the wait if the need had ended for under a second. Two seeds of forty still failed, since strangers declare a FAIL only every 3 s. A longer time for any need would have let a renewal race a real failover after one false alarm.

**Test.** `Renewals.ComeThoughAVoterKeepsRefutingItsFail`. It allows 20 s, since the third FAIL alone can take 9 s.
