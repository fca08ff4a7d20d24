# A node's own files filled its disk

Model testers found three bugs in how a node uses its disk.

| Bug | How it showed | Cause |
| --- | --- | --- |
| Fault 23 | With the disk that the manual asked for, overwriting 45 MB filled all three disks before any snapshot. Nothing was served, and no deletion or restart helped | No rule looked at free space |
| deleted-data-stays-in-the-folder | After `FLUSHALL` the snapshot kept 800 MiB, and each restart loaded it, far past `maxmemory` | Only the log's size made a compaction due |
| full-disk-with-the-longest-log | After a power cut a shard stayed down, since the copy with the longest log could not begin a new one | It had no space at all, and the others must not pass it |

**Fix.** The rules for free space follow the draft of 0.3.0, and [the manual](../../../docs/dev/file-formats.md#disks-that-fill) has them. A node compacts while the snapshot still fits, and counts deleted data as it counts its log.
When no copy has room for a snapshot, the shard refuses to grow, by the same path as at `maxmemory`. It so stops at a point from which deletions can free it. A reserve of 1 MiB lets a node start on a full disk and be elected.

The draft put each node's room into the cluster's map, and dropped or replaced copies by it. Here a follower says it in its acknowledgements, and a copy that the shard can do without is still dropped only when its log fails. A node of 1ca9f06 says nothing, and counts as having room.

The bound of 3.5 times the data was also false for a large shard, whose log could reach 1.5 times the data before a snapshot began. The random factor no longer applies to that limit.

**Cost.** A shard whose disks hold less than about 2.4 times its data now gets `OOM`, where it used to run on until its log had filled them for good. Small disks see more snapshots. Each folder takes 1 MiB more.

**Tests.** All of `tests/cluster/test_full_disks.py` fails without the fix, and the three model testers' scripts now pass.

**What that missed.** If another program filled every disk with a write under way, the shard still served nothing. The primary took the followers that owed it a sync for out of reach, and sent clients to one, which sent them back.
It then tried to go on alone, which waits for a sync of its own log. Now it does neither while its own log fails and every follower confirms its rounds (`FullDisks.AShardServesReadsThoughAWriteIsStuckOnEveryCopy`).

Fifty clients that wrote 1 MB each also got `OOM` on the advised disk, since one turn could add twice its margin. A primary now keeps at most half of that margin unconfirmed, and holds writes for a second at a time while a copy waits for room
(`HeavyWrites.ACrowdDoesNotFillSmallDisks`). Five such loads then ran for 12 s each with no error, and the slowest write took 1.5 s.

A model tester then found three faults in this fix, of which the first two were regressions.

| Bug | How it showed | Fix | Test |
| --- | --- | --- | --- |
| full-disks-ignore-the-spares | With two replicas' disks full, the shard refused writes for good beside idle spares. The refusal kept their logs from failing, and only that brings a spare | Writes are refused only when no copy has room | `test_spares_replace_replicas_whose_disks_are_full` |
| one-tight-disk-stalls-the-shard | One replica's tight disk stopped the shard for 4 s at each snapshot | Writes wait only if their own log is what took the room | `compaction_policy_test.cpp` |
| streams-outgrow-the-advised-disk | Streams took five times their memory in a snapshot, so none fitted and the disks filled for good | A node goes by the size of its last snapshot | `test_streams_stop_growing_while_their_larger_snapshot_still_fits` |

The test of streams first failed in 2 runs of 20. The first snapshot had come too late, since nothing was known of the ratio yet. A log now counts three times while the data is growing, and the test passed 60 of 60.

The refusal also stopped a restore after it had deleted the live keys (a regression). A restore now goes on past it, and its plan refuses a backup that the primary's disk could not hold at all
(`test_a_restore_onto_a_small_disk_ends_or_changes_nothing`).
That plan at first knew only the primary's disk, and a resharding's knew none, so its moves failed again and again. Both now ask every copy. A resharding may fill 40% of the smallest disk, which leaves room for a second snapshot and the margin.
That can refuse a plan whose data is much smaller on disk than in memory. `test_a_restore_that_a_replicas_disk_cannot_hold_changes_nothing` and `test_a_resharding_that_a_disk_cannot_hold_is_refused` fail without this.
At first one full spare barred every new shard, as a model tester showed. Now only as many spares as are needed must have room (`test_a_resharding_is_refused_for_its_spares_only_if_too_few_have_room`). The cluster may still pick a full one, which then fails as any full disk does.
A plan also waited a minute for a replica that had just frozen. It now gives each 3 s (`test_a_plan_does_not_wait_long_for_a_frozen_replicas_disk`).

The reserve is too small if the log's last block was over 1 MiB, since a new run writes that block again. Growing it before each larger block cured that, and was taken back: it never shrank, and
`test_compaction_bounds_the_folder_and_loses_nothing` saw a folder stay over its bound on a busy machine. To shrink it, an idle log would first have to write an empty block, which was not tried.

On a saturated machine, two of the five loads above later had a write refused with `TRYAGAIN`, after it had waited for `hold-time`.

**Still open.** If another program takes the last byte of every disk, the shard serves reads of the keys that have no write in doubt, but no deletions until that program's files go. A copy whose own files fill a smaller disk than its peers' stays out until it has room or is emptied.
The reserve does not help if the log's last write was larger than it is, and a folder of 0.2.0 has none.

Giving up the reserve for deletions was weighed. It would hold 256 of them, and they free nothing until a snapshot of the remaining data fits. The reserve would then be missing at the next start.
Letting a copy that is out delete its own files was weighed too: they may be the shard's last, if the others are lost before its full copy ends.
