# `recover` took nodes for empty whose data it did not know

Model testers found these, which share a cause:

| Bug | How it showed |
| --- | --- |
| tools-recover-empties-shard-with-full-disks | Three whole copies on full disks were called gone, and the shard came back empty |
| storage-full-disk-after-power-cut | One full disk of three kept a shard "loading" for ever |
| tools-recover-destroys-rebuilding-survivor | The shard came back empty on a node whose old files held it, and those were deleted |
| suspects-recover-misses-waiting-survivor | A node that waited for its turn to copy was not listed |
| tools-recover-passes-over-drained-survivor | A drained survivor was listed, and passed over |
| suspects-recover-wipes-another-shards-survivor | One dead shard was given to the last survivor of another |
| tools-drain-calls-only-copy-safe-to-stop | `drain` skipped a FAIL node before it looked whether a record named it |

**Cause.** `recover` read gossiped entries, which showed data only for an idle node. No data in the entry counted as no data, and so did any survivor that could not lead at once.

**Fix.**

- Each node answers the roll call with a `Holding`: unread, shelved, changing or at rest. Only the last can mean empty. Any other leaves the shard alone, whatever the options.
- The furthest survivor leads or no one does. A drain is ended for it.
- A node that has read its log, and fails to write to it, reports its position and proofs. It still does not stand.
- A node with data of a dead shard goes back to that shard, and neither discards it nor begins a full copy of another.
- A copy remembers what its files hold while a full copy replaces them. It loads them again if its shard dies, or if a recovery overruled them, which it then sets aside.
- `drain` waits for any node that a record names or that has data of a dead shard, and says how many FAIL nodes it could not tell.

**Cost.** A node whose full copy is broken off by its shard's death loads its old files and writes a snapshot before it follows again. A shard whose best survivor has a full disk stays down until
there is room or that node is stopped. A copy that is out of sync and out of reach now also keeps a plain `recover` from emptying its shard.

**Tests.** `tests/sim/stories/survivors_test.cpp` and `tests/unit/cluster/recovery_test.cpp`.

**What failed on the way.** Not choosing the other shard's survivor was not enough. It had been lent to the first shard, so it took a full copy as soon as that had a primary, and overwrote its data all the same.
The rule had to be the node's own.

**Still open**. If the log on the full disk is the longest, the shard waits until that disk has room. The other two look just like older folders, so they would have to fetch
its tail, which nothing does yet. The error and `quorate status` name the disk.

A model tester then found that a survivor which had gone back to its old files was made primary before it had written its snapshot, and served nothing meanwhile.
It now says that its data is unsaved, and `recover` leaves the shard alone and names the disk. `Survivors.OneThatWentBackToItsOldFilesLeadsOnlyOnceItCanServe` shows it.
