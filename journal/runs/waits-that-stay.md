# Waits beside an intact copy that stay

The rule is that a shard goes on when its record and the surviving folders prove that no later write can have been acknowledged or shown. In these cases they cannot.

| Case | The history that looks the same | Test |
| --- | --- | --- |
| All nodes stop, and one does not return or loads slowly | The other disks were put back | `test_by_default_a_shard_waits_for_its_silent_copy_or_an_operator` |
| The same before an upgrade from 0.2.1 has ended | The same, with no seal to check | `SealedFolders.NothingIsSealedOrSentBelowTheThirdLevel` |
| A cluster that 0.2.0 recovered restarts | Its map does not say which silent nodes were left out | `Changes.ARecoveryGivesUpOnlyTheNodesThatItLeftOut` |
| The power tears a write of an only copy | The disk damaged an acknowledged write | `test_an_only_copy_whose_log_ends_badly_waits_for_an_operator` |
| A frozen replica lacks a write of a dead heir | The heir showed that write | `Waiting.AReplicaThatStalledThroughOneTakeOverDoesNotWinTheNext` |
| The voters are lost amid an admission | The admission was chosen | `Waiting.AShardWaitsIfTheVotersAreLostAsItAdmitsACopy` |
| A survivor has a full copy that its disk cannot hold | Its memory has acknowledged writes that its files lack, so only an operator may choose the files | `Survivors.OneWhoseFullCopyIsNotSavedLeadsOnlyOnceItCanServe` |
| A killed node's folder is deleted, and its ring stays | The folder was moved, and the ring has its last writes | `test_deleted_folders_leave_nothing_readable_in_shared_memory` |

## One that is still open

**Empty nodes join through a survivor that missed a recovery.** They could take the new cluster's id instead of being barred. But a node that joined a side which is still alive looks the same, and its map would bring that side's records along. A node cannot empty its map while it runs.
