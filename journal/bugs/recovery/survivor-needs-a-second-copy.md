# A survivor with whole files needed room to write them again

**Found by** a model tester. A replica's full copy was broken off by its shard's death, and it went back to its old files. It had 60 MB free beside 100 MB of data. `recover` made it primary, and it served nothing.

**Cause.** Its log had a Discarded record, at which any later load would stop. So nothing that it logged counted until it had written a snapshot.

**First fix.** The node said that its data was unsaved, and `recover` waited and named the disk. That ended the false report, but not the outage. It stays for a finished full copy that cannot be saved.

**Fix.** The node logs a Resumed record, and a load passes over everything from the Discarded to there. If the log has a gap, that record could not be reached, so the node waits for a snapshot as before.
Starting the log again at the Discarded, as a restart does, was rejected: the ring and every mark of the log would have had to go backwards in a running process.

**Cost.** A start reads the log past a Discarded to its end. Below protocol level 2 the node waits for a snapshot as before.

**Tests.** `Survivors.OneThatWentBackToItsOldFilesServesWithNoRoomForASnapshot` fails without the fix, and the model tester's script passes. The story of the first fix asserted the wait that this one removes.
`OneWhoseFullCopyIsNotSavedLeadsOnlyOnceItCanServe` now makes the same checks on a copy that really is unsaved.

**What failed on the way.** The record was first written at any level, and was taken back. A model tester had shown that 0.2.0 stops reading such a log early, so a survivor that went back to that release lost writes which it had acknowledged.
`OneThatWentBackToItsOldFilesDuringAnUpgradeLeadsOnlyWithASnapshot` shows the wait at level 1.
Reading the fix again showed one more risk: a finished full copy's snapshot may still be on its way to replace the old files. A node that has sent one to be published does not resume.

**Still open.** A full copy that has ended in memory and cannot be saved keeps `recover` waiting, as a model tester showed. That data is newer than the old files, so the node does not give it up unasked.
The advice was to try again in a moment, which never helped. It now names the two ways out: making room, or a restart that leaves only the older files.

**A fix was built, and not landed** ([the patch](../../prototypes/give-up-old-files.patch)). `recover` chose such a survivor if its data would fit without the older files, and as primary it removed those and saved again. The model tester's script then passed.
But in a second run the node was killed between those two steps, and it came back with none of the shard's data, where today it has its older files.
A disk that cannot hold both must give up one before the other is safe. Going back to the older files loses the newer writes for certain, and removing them while the primary still lives breaks the promise that they stay until the new ones are whole.
Only waiting for room loses nothing, so the wait stays.
