# A recovered cluster did not come back from a clean stop

**Found by** a model tester, on real processes.

**How it showed.** Two racks of three were lost, and the third was recovered. Its nodes were stopped with `SIGTERM` and started again. With three copies a shard, the error asked for a node that the recovery had left out, and which
could never return. With two, the roll was not renewed. After `kill -9` the same cluster came back.

**Cause.** A clean stop removed the voters' receipts, so the next renewal was cold. That makes the renewal, and each shard, wait for nodes that the map still lists.

**Fix.** A voter keeps its receipt at a clean stop for as long as the map lists a node that was left out. The renewal is then not cold, and trusts no folder that it did not trust after `kill -9`.
`quorate status` says of each such node that it should be forgotten, and a shard that waits for one says why.

**Cost.** Such a stop leaves a small file for each voter in shared memory.

**Tests.** `Recovery.ARecoveredClusterComesBackFromACleanStop` and `Recovery.ARecoveredClusterSaysWhomToForgetAfterAPowerCut` fail without the fix. The model tester's script passes in both forms.

**What cannot be fixed.** After a reboot the wait remains, until the nodes are forgotten. Passing over them for good was modelled first, and loses a write (`restore`, `DRAFT_R3_LEFT_OUT`).
In one history the survivors' folders are intact. In the other they were copied just after the recovery, an empty node then took a lost one's place, and it holds later writes but is slow to start.
The survivors see the same in both. Only the operator knows that no node has taken those places, and `quorate forget` is how to say so.

**Still open.** The release before does not mark the nodes that its recovery leaves out, so they look like any that have failed. A model tester showed that such a cluster waits for them during its upgrade, and after a clean stop
(`tests/known/bugs/cluster_recovered_by_the_last_release_waits.py`). Forgetting them ends the wait, and should come before the upgrade. No fix was tried.
