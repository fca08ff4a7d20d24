# A short log took minutes to load

**Found by** a model tester. After 20,000 `LREM`s on a list of a million jobs, a restart took 96 s for 1 MB of log, in one step that outlasted the service's watchdog.

**Cause.** Compaction and the loader's steps counted only bytes, and some effects repeat a search or a copy that is far larger than they are.

**Fix.** The keyspace counts that hidden work: elements that `LREM` passes, chunks that `LINSERT` and `LSET` walk, bytes that `COPY` clones, and zeros that pad a string. The count is added to the log's size
when a node decides to compact, and to the size of a loader's step. It is a count and not a time, so that the simulator stays deterministic. The cost is more snapshots under such commands.

**Not changed.** A replica that returns still applies all that it has been sent in one step. Applying it in parts would let a copy acknowledge writes while it falls ever further behind.

**Test.** `tests/cluster/test_costly_log.py`, whose three cases failed before the fix.
