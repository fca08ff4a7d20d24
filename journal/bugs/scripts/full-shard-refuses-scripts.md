# One full shard kept scripts from running on the others

**Found by** a model tester, with one of three shards at `maxmemory`.

**How it showed.** redis-py took a lock on an empty shard and could not release it: it answers `NOSCRIPT` with `SCRIPT LOAD`, which goes to every shard and got the full one's `OOM`.
That happened also for a script that every shard had. And after an `EVAL` on the full shard, every second `EVALSHA` through a gateway got `NOSCRIPT`.

**Cause.** Scripts counted as data that grows, so a full shard stored none. Valkey stores them at `maxmemory`, and clients rely on that.

**Fix.** A full shard stores a script while its scripts and libraries take up to 4 MiB, and loading a script that it has needs no room. Storing them without a bound, as Valkey does, would let `SCRIPT LOAD` exhaust a node's memory.
Nothing is stored while the disks are full. Then, and past the bound, one shard still fails a new script's `SCRIPT LOAD`, and a gateway's client can get `NOSCRIPT` after its `EVAL`.

**Cost.** A shard can pass `maxmemory` by 4 MiB more. While it is full, each script that is new to it takes one pass over the others' sizes.

**Tests.** `test_a_full_shard_keeps_no_script_from_the_others` failed without the fix. `ScriptTest.AFullShardStillStoresAFewMegabytesOfScripts` and `AScriptThatFindsNoRoomUndoesItsTransaction` cover the bound. Both of the model tester's scripts pass.

**What failed on the way.** A model tester put `SCRIPT LOAD` before an `EVAL` in a transaction, and filled a shard of 20 MiB to 120. The load counted as a first write, after which a request may not be stopped for memory.
Not counting it so was not enough, as another model tester showed with a `DEL` of a missing key behind it. So a full shard stores no script in a transaction, as before (`ScriptTest.LoadingAScriptDoesNotLetAnotherGrowAFullShard` and its sibling).
The first form also let `SCRIPT LOAD` write on full disks. The model tester filled disks of 48 MB to the last byte by loading and flushing, so that part was taken back (`ScriptTest.NoScriptIsWrittenWhileTheDisksAreFull`).
