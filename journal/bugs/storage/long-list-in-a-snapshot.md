# A long list kept a full copy from ending, and doubled its memory in a snapshot

**Found by** a model tester. Under steady writes, a full copy or a backup of a shard with one list of 300 MB began again for ever (`storage-long-list-full-copy-never-ends`). A snapshot took a busy
queue of 200 MB to 380, and its shard answered `OOM` (`storage-snapshot-doubles-a-queue`).

**Cause.** A list's effects go by position, so it was sent from a frozen copy. That copy kept every popped chunk, and the stream had to wait until all of it was sent, which overran the backlog.

**Fix.** A list is now read live, like the other types. The reader builds it under a *stage*, a name that hashes to another slot, so the stream's effects cannot reach it. `ListWalk` knows which run of
elements the reader has, and passes on the changes within that run. Each step also makes up for what was added outside it, so the walk ends under any load. The stage is then renamed over the key,
or deleted if the list has gone. Only existing effects are used, so 0.2.0 reads the result, and there is no new format.

**Cost.** `LREM` searches twice while its list is being sent. A key that an undone request keeps restoring is still described in the snapshot's last step.

**Two bugs that the first fix made,** both found by a model tester, and each with a test that failed before its cure:

- `short-list-gains-elements`. A short list skips the stage. If its header ended a piece, the stream's pushes reached it before its elements did, and it was saved with too many. Now only a list that fits in its header's own piece skips it.
- `moved-list-loses-its-head`. A stage was named after its key, so a move's target that took a snapshot reused the name of the stage that it was receiving, and saved the list without its head. The name is now random.

**Test.** `ListSnapshotTest`, whose cases failed before the fix.
