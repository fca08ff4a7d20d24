# A run's first save rewrote the only copy of the last one

A model tester found it by reading, and it was not reproduced. `TwinFile::make` writes the loaded value again, since a dead run may have left it in the page cache alone. One write covered both repeats of the value, so a power cut could tear both and take back a vote or a beat.

The repeats are now written and synced one at a time, and the one that was read goes last. It costs one sync for each file in each run. No test tears a write that is under way.
