# The load tool timed out a few requests at a hand-over on a saturated machine

The rolling upgrade in `tests/cluster/test_upgrade.py` once gave its load 8 errors. Earlier, a resharding on a saturated machine had failed 1 to 9 requests in 4 runs of 11.

**How it showed.** Beside busy loops on one or two cores, the upgrade failed in 1 run of 8, again with 8 errors. They were timeouts at 30 s, while all other requests were done in 24 s. The load has 8 connections to each shard.

**Cause.** It was in `quorate bench`, and not in the cluster. The load ran 15 s behind its schedule. The 8 requests in flight at a hand-over got `MOVED`, and went to the back of that backlog.

**Fix.** A redirected request keeps its place by age. At twice a shard's capacity, with one hand-over, the slowest write took 9.7 s against a p99 of 6.6 s before, and 6.9 s against 6.9 s after. That is one run each.
Beside busy loops, the upgrade then passed 6 runs of 6, and a resharding 8 of 8. So few runs prove little by themselves.

**Not shown.** The logs of the first two sightings are gone. Their counts fit this cause, but a direct client that is too starved to follow a redirect before its node stops would also lose a write on each connection.

**Test.** `Backlog.ARedirectedOperationGoesAheadOfYoungerOnes`.
