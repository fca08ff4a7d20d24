# Reads fail while all of a shard's disks hang (open)

**Found by** a model tester, who once saw a read get no answer for 2 s on a saturated machine.

**How it shows.** Every sync hangs at all three copies, and one write waits for them. A key with no unsynced write can be read for 3 s. From then on the primary answers `MOVED` and names a replica, and a client that follows five redirects gets no value.
That needs no busy machine. Earlier tries with reads for only 3 s saw nothing in 26 hangs.

**Cause.** It has not been traced. It looks like [a primary that is cut off](../../decisions/a-primary-that-is-cut-off.md), which sends its clients to a replica. In the simulator the read waits for 3 s, and is then refused.

The first sighting may have had another cause. Keys that share a cell of `RecentWrites` wait for each other's writes, so such a read waits for the whole hang.

**Test.** `tests/known/bugs/hung_disks_stop_reads.py`, which is expected to fail.
