# A lone primary asked the voters only once for a round

**Found by** seed 100000166. A shard stayed at one copy for good, and its primary confirmed nothing.

**Cause.** A contested primary asks the voters to confirm each round that it seals. This one admitted a replica, which had just died, while such a round was open. The agent dropped the question, since no copy was eligible any more.
The replica was then dropped, and the primary was contested again. It sealed no new round while the old one was open, and it had already asked about the old one.

**Fix.** A primary asks again after each new View.

**Test.** The seed's plan is in `tests/sim/failed_plans.inc`.
