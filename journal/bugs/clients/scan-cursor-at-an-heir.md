# A scan's cursor failed at an heir that had held another shard

Bug: scan-cursor-fails-at-an-heir-that-held-another-shard. A model tester found it.

**How it showed.** A node restarted, joined the other shard and took it over. A scan that had begun at the old primary got `ERR invalid cursor` there, though no slot had moved.

**Cause.** A cursor's check covers all the slots of its scan, and the heir added those of its earlier shard.

**Fix.** If a cursor does not fit all that the node covers, but fits its shard's slots, the scan goes on with those. It costs nothing.

**What remains.** A scan that begins at the node with the past, and goes on at another copy, still gets the error. That copy does not know the other slots that the scan is to list.

**Test.** `test_a_scan_goes_on_at_a_copy_that_once_held_another_shard` in `tests/cluster/test_moved_scans.py`.
