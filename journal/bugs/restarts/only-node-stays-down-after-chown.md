# A cluster's only node stayed down after a power cut and `chown -R`

A model tester found it. Changed times needed a keeper's beat to tell them from an overwrite in place, and such a node has no keeper.

The seal's traces now expose that overwrite, and they are as recent as a beat. So a node with no other in its map is sound if its last trace is the original. A file system that gives no birth times still needs `quorate recover`.
`test_a_single_node_comes_back_from_a_power_cut` shows it. There is no cost.

**What failed on the way.** A model tester overwrote such a folder with `cp -r` and deleted the later files, and the old value was served. A trace exposes only a program that restores times. The stamp must now also have its sealed time of modification, as `test_a_single_node_that_is_overwritten_without_its_times_serves_nothing` checks.
