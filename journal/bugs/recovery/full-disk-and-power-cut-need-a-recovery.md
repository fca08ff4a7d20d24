# A full disk and a power cut left a small shard waiting for `recover`

**Found by** a model tester.

**How it showed.** A full disk cut a write short, and the power then failed. A shard of one or two copies stayed down in five of five runs.

**Cause.** The disk took the first part of a block. After a power cut, that part looks like a synced block that was damaged, so a shard's only log proved nothing (F4). The seal was suspected, and had no part in it.

**Fix.** When a write of the log fails for lack of space, the node writes zeros over what the disk took, and syncs them. Those bytes were never reported as synced, and F4 is unchanged.

Two other ways were weighed. Cutting the file could rewrite a page that holds synced sectors. Allocating before each write would add a call to every healthy write.

**Cost.** Each failed try, of which there are four a second, takes one more write and a sync.

**Test.** `test_an_only_copy_serves_after_a_full_disk_and_a_power_cut`.

**What stays.** A power cut between a try and its zeros needs `recover`, as one amid any write of an only copy does. A full file system that copies on write may refuse the zeros too.
`tests/known/bugs/power_fails_before_a_cut_write_is_blanked.py` shows the first case. The second has not been tried.
