# A primary handed over to a replica whose disk was full too

**Found by** a model tester.

**How it showed.** Another program filled all of a shard's disks. In about one cluster of four, the shard then answered no read until it had room.

**Cause.** The primary's log failed first, and it gave way at once. Its heir could not log the opening of its tenure, on which every read waits.

**Fix.** A primary whose log fails gives way only once some replica has synced its whole stream.

**Cost.** That hand-over waits for one sync of a replica. An heir whose disk fills between that sync and its opening still serves nothing, as it would after a crash of the primary.

**Test.** `FullDisks.APrimaryHandsOverToNoReplicaThatHasYetToFindItsDiskFull`.
