# After a power cut, a shard waited for a copy with a full or slow disk

Model testers found both.

**A full disk.** The copy with the longest log could not lead, and the others could not prove that its last writes were never acknowledged. They now splice that end from its memory, as they would a logger's tail, and then have the latest log themselves. No rule of safety changes.
`SealedFolders.ByDefaultTwoCopiesTakeTheEndOfALongerLogThatCannotBeWritten` shows it. Copies that are of an earlier tenure, or that lack more than that node holds in memory, still wait until it has room.

**A slow load.** With `restart-without-silent`, a shard did without a dead node but waited for one that was loading. It now treats both alike. By default it must wait, since that log may be the only current one.
