# A long list kept a full copy from ending, and doubled its memory in a snapshot

**Found by** a model tester. Under steady writes, a full copy or a backup of a shard with one list of 300 MB began again for ever (`storage-long-list-full-copy-never-ends`). A snapshot took a busy
queue of 200 MB to 380, and its shard answered `OOM` (`storage-snapshot-doubles-a-queue`).

**Cause.** A list's effects go by position, so it was sent from a frozen copy. That copy kept every popped chunk, and the stream had to wait until all of it was sent, which overran the backlog.

**Fix.** A list is now read live, like the other types. The reader builds it under a *stage*, a name that hashes to another slot, so the stream's effects cannot reach it. `ListWalk` knows which run of
elements the reader has, and passes on the changes within that run. Each step also makes up for what was added outside it, so the walk ends under any load. The stage is then renamed over the key,
or deleted if the list has gone. Only existing effects are used, so 0.2.0 reads the result, and there is no new format.

**Cost.** `LREM` searches twice while its list is being sent. A key that an undone request keeps restoring is still described in the snapshot's last step.

**Test.** `ListSnapshotTest`, whose four cases failed before the fix.
