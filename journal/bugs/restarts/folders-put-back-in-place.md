# Folders that `cp` wrote over were served

A model tester found it. A running cluster's folders were saved with `cp -a`. After more writes it was stopped, and the copies were written over the folders. The old value was served, and status saw nothing wrong.

## Cause

An overwrite keeps each file's identity, and the stamp changes only with each run. Only the change times differed, as after `chown -R`, and keepers that had been put back too confirmed the beat.

## Fix

Each save of the seal leaves an empty file that is named after its generation. `cp` deletes nothing, so a later one exposes the overwrite. A model tester showed that `rsync --inplace --delete` got past that. So each save also replaces the trace before it, whose birth time is then after any modification time that a tool puts back. `ExposesAnOverwriteThatDeletesLaterFiles` shows that.

Renaming one file at each beat was rejected, since a file that vanishes every second fails whoever copies a running folder. A synced new stamp at each beat was rejected too, since it commits the file system's journal on the thread that saves votes.

`ExposesEachWayOfPuttingACopyBack` and `test_copies_of_running_nodes_that_are_written_over_their_folders_serve_nothing` show it.

## Cost and limits

A busy node makes two empty files a second, and keeps up to 32. Two cases still count as a snapshot of the disk, which only beats expose: a copy from the last seconds before a power cut, whose later traces were not yet on disk, and an overwrite that deletes later files but restores no times.
