# A logger dropped its log when snapshots had gone on without it

A model tester found it. Every disk but a logger's was put back, and the logger was slow to boot. It then dropped the only trace of 100 acknowledged writes, with no alarm.

**Cause.** L7 saved a tail only when a recovery overruled it. Nothing compared a tail with the primary's history, as R4 does for a copy.

**Fix.** A node drops no tail of another tenure until `TailSaver` has compared it with that history. If committed writes are missing, the tail is saved and [the shard stops](../replication/exposed-shard-goes-on-serving.md). After a cold renewal, the writes beyond the commit mark are saved too. By default the shard now [waits for such a node](../restarts/snapshots-outvote-a-later-spare.md) if it was a spare.

**Test.** `Logger.SavesItsLogAndStopsAShardThatWentOnFromSnapshots`.

**Cost.** After a cold renewal, a logger may save writes that were never acknowledged.
