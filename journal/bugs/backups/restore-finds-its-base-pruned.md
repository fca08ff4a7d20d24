# A restore emptied the cluster, and then found its base pruned

**How it showed.** A model tester named a time near the old end of `--keep`, and was slow to type yes. The restore deleted every key, and failed.

**Cause.** The restore opened its files by name for each reading, and pruning knew of no reader. A lead was right too: pruning could remove a track that was still catching up.

**Fix.** Rule M3. `HeldFiles` keeps a descriptor of each file from the check on, which also guards against `rsync --delete`. A descriptor keeps nothing on NFS, and a day has more files than some limits allow. So the restore also pins each base with a shared lock that pruning respects. Pruning now spares tracks that are still read. NFS was not tried.

The manual's `rsync --delete` would have deleted the other machines' shares, and now names only the machine's own.

**Cost.** A restore that waits at its question keeps its files on the disk.

**Tests.** `test_a_restore_holds_its_files_from_its_check_on`, and `Moment.PruningSparesATrackThatIsCatchingUpOrBeingRestored`.
