# A survivor with whole files needed room to write them again

**Found by** a model tester (break3-reread-survivor-needs-a-second-copy). A replica's full copy was broken off by its shard's death, and it went back to its old files. It had 60 MB free beside 100 MB of data. `recover` made it primary, and it served nothing.

**Cause.** Its log had a Discarded record, at which any later load would stop. So nothing that it logged counted until it had written a snapshot.

**First fix.** The node said that its data was unsaved, and `recover` waited and named the disk. That ended the false report, but not the outage. It stays for a finished full copy that cannot be saved.

**Fix.** The node logs a Resumed record, and a load passes over everything from the Discarded to there. If the log has a gap, that record could not be reached, so the node waits for a snapshot as before.
Starting the log again at the Discarded, as a restart does, was rejected: the ring and every mark of the log would have had to go backwards in a running process.

**Cost.** A start reads the log past a Discarded to its end. Release 0.2.0 does not know the record, and would load only the old data. The node therefore writes a snapshot at once if it has room, and must have written one before it goes back to that release.

**Tests.** `Survivors.OneThatWentBackToItsOldFilesServesWithNoRoomForASnapshot` fails without the fix, and the tester's script passes. The story of the first fix asserted the wait that this one removes.
`OneWhoseFullCopyIsNotSavedLeadsOnlyOnceItCanServe` now makes the same checks on a copy that really is unsaved.

**This fix was taken back, and the bug is open.** A model tester showed that 0.2.0 stops reading such a log early, so a survivor that went back to that release lost writes which it had acknowledged (break12-going-back-drops-a-resumed-log).
That is worse than the wait. The fix is kept as `prototypes/resumed-log.patch`, and needs to be confined to protocol level 2.
