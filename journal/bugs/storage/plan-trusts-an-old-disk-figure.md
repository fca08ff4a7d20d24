# A resharding was planned on an old figure of free space

**Found by** the full CI of 0.3.0, on a busy machine under ThreadSanitizer.

**How it showed.** `test_a_resharding_that_a_disk_cannot_hold_is_refused` failed once: `reshard` went ahead just after a replica's disk had been filled.

**Cause.** `QUORATE SIZES` answered from the gauge that the snapshot's thread renews twice a second. Right after 16 MB had been written to a disk of 32 MB, 0.3.0 still answered 31 MB.

**Fix.** `SIZES` measures the free space itself, on the errands' thread, and answers after that. `reshard`, `restore` and `migrate` all plan by it.

**Test.** `test_a_node_measures_its_disk_for_each_plan` in `tests/cluster/test_full_disks.py`.

**A bug in the first version.** It measured on the thread that reads the files of settings, so a model tester made `reshard` fail with an ACL file that hung. It now uses the folder's thread. `test_a_plan_does_not_wait_for_a_file_of_settings` shows that.
