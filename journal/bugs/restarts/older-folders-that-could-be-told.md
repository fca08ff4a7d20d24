# Older folders won in cases that the nodes could tell apart

The README listed two ways in which older folders lose writes, and several waits. Each was looked at again: either the running nodes hold something that tells the two histories apart, or a model shows both.

## Fixed

| Bug | Found by | Cause | Fix | Test |
| --- | --- | --- | --- | --- |
| Every node was killed, and all were started on folders from an earlier clean stop. The old data was served | Reading | A log that ends in a clean stop counted as complete, though a ring showed that a later run had synced more | Such a log proves nothing, so the shard waits for `recover` | `OlderFolders.ACleanStopProvesNothingBesideTheRingOfALaterRun` |
| During an upgrade, a running copy whose eviction older voters had forgotten took over | A model tester | R5 needs a new message and a new field, so it was off below protocol level 2 | Each copy asks only that all its mates speak to it, and keeps the answer to itself | `OlderFolders.DuringAnUpgradeARunningCopyWhoseEvictionIsForgottenDoesNotTakeOver` |

A model tester then got round the first fix with folders from a stop of one node after another. The last copy's mark of being alone still vouched for its log. After a cold renewal, a log that is known to be cut short now vouches for nothing.
If one of the shard's nodes has no ring, its older log still passes. The others' rings show only that their own logs grew, as they do in a restart with no write, so they cannot overrule it.

**Cost.** Whoever puts a whole cluster back on purpose, after killing it, must run `recover`. During an upgrade, a shard that loses a node across a cold renewal waits for it, as it does afterwards.

## Taken back

After `kill -9` of every node, two of three voters have receipts even if the third's folder was emptied (D4, and J9). The margin is then kept only so that nodes which a recovery left out cannot start by themselves.
For half an hour they could, once every node was back or an empty one was at its address. A model tester recovered the third node alone, let its cluster grow, emptied it, and started the other two. Both sides took writes.
To those two that is the same history as D4, so the wait stays (`Recovery.TwoVotersWithReceiptsDoNotStartBesideAnEmptiedThird`).

Saving the map at each eviction was the other way to guard an upgrade. It was not built, since a write can still be acknowledged before the save.

## What cannot be fixed

In each row the running nodes see the same in both histories, and only the first allows them to go on.

| Case | One history | The other | Model |
| --- | --- | --- | --- |
| All of a shard's folders are older, after a clean stop or a reboot | The cluster stopped when they were copied | It ran on, and took writes | `restore`, `LIMIT_R3_NO_WITNESS` |
| A stale copy, or the voter that renews the roll, still runs the release before | | It does not ask, or does not mark the renewal as cold | `restore`, `BREAK_R5_LIVE` |
| A voter's folder is lost after a clean stop or a power cut (J9) | The other two are intact | One is older, and one missed its replacement | `roll`, `BREAK_S13_MARGIN` |
| An emptied node has a new address (J10), or a machine never returns | The third folder is gone | It is intact and late, and the other two are older | `restore`, `BREAK_R3_EVERY` |
| A single copy loses power | Its folder is intact | It is a copy that was taken while the node ran | `restart`, `LIMIT_S14_LONE_WRITER` |
| `recover` replaces voters that are silent | They are dead | They are cut off, or start later | `recovery`, `LIMIT_TWO_SIDES` |
| The voters lose their majority after a range's drop is proposed | It was not chosen | It was, and the target serves the range | `move`, `BREAK_S15_RESUME` |
| They lose it after an admission is proposed, and the joiner is silent | It was not chosen | It was, and the joiner may take over | `shard`, `BREAK_S2_NEWER` |

The errors of the fourth and fifth now name the cause and the way out.

Two of these could be narrowed, and were not. A clean stop could leave its receipt behind, which would expose older folders until the next reboot. But every node that was ever stopped would leave a file in shared memory, and a folder that
is moved to another machine and back would be misjudged. And a voter of the release before keeps no receipt, so a `kill -9` during an upgrade is treated as a power cut. Its ring might stand in for one, but says nothing of its vote table.

An empty node whose address and silent seeds were all another cluster's, with the same secret, is in the same state as that cluster's own node after its rack was emptied. It has no folder, and its settings are the same, so no rule can send the two to different clusters.
