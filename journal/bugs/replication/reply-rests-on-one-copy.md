# A repeat under ONCE confirmed a write that one copy held

**Found by** a model tester (fault 2). With both replicas stopped, `ONCE t 600000 SET k new` got `INDOUBT`, and its repeat got `OK`. After the primary was lost, `recover` gave the old value. A plain `GET` showed the write too.

**Cause.** A primary whose replicas were dropped left its held writes in doubt, and then committed them, since it was now the whole wait set. The same happened when all copies died and the old primary came back alone, with its unconfirmed tail.

**Fix,** taken from the draft of 0.3.0 as rule N10. The primary commits that tail, lists its keys, and refuses any read that may see one until a second copy is in sync. A repeat gets `INDOUBT`, never `TRYAGAIN`.
Its log calls no such write committed, so a restart finds them again. Unlike the draft, it judges a request only before running it.

| Option | Verdict |
| --- | --- |
| Do not commit below the minimum | A joining copy is admitted only once its snapshot is committed, so the shard would never heal |
| Roll the tail back | Needs an undo log for every write |
| Hold the replies until a second copy comes | A held reply blocks its whole connection, and a gateway's link is shared |

**Cost.** While a lone copy has such writes, it refuses reads of their keys, and all scripts, transactions and scans, and it does not compact. The commit mark reaches the log with the next write, or after 50 ms of rest.
After a crash in between, a lone survivor refuses reads of its last acknowledged writes until a second copy has joined. A tail that 1ca9f06 has already logged as committed cannot be told apart.

**Tests.** `models/lone.pml` rejects three simpler readings. The simulator checks every reply of a lone primary, and catches `N10_seen` and `N10_logged` when they are broken. The three tests of `tests/cluster/test_lone_copy.py` fail without the fix.

`Failover.AfterADisasterOverrideTheAbandonedNodesStayOut` read writes that were in flight from a lone survivor, which is this bug. It now runs twice: at rest with no spare, and under load with spares.

**What failed on the way.** The draft logged the mark at every commit, which narrows that cost to power cuts. Those extra bytes changed the simulator's random draws, and `Sickness.ASickPrimaryIsReplacedAndComesBack` then failed on seed 4: a primary that lost a quarter of its packets
was replaced after 0.91 s, against a limit of 0.5, and first dropped a healthy replica for losses of its own. The mark at rest was already there, so the second one was left out. That story's fault is not N10's, and is open: its five seeds pass by luck.
`OpenBugs.APrimaryThatLosesPacketsIsAlwaysReplacedInTime` shows it on more seeds, and is expected to fail.

`test_a_read_is_not_refused_along_with_another_clients_write` probed for `NOREPLICAS` by writing the key that it then read, which made that key a lone write. It now probes with another key of the slot.

A second model tester found that a repeat inside `MULTI` still got `TRYAGAIN`. `EXEC` now counts as a repeat if it holds one, and the tests check that too.
