# A cluster's only node stayed down after a power cut and `chown -R`

A model tester found it. Changed times needed a keeper's beat to tell them from an overwrite in place, and such a node has no keeper.

The seal's traces now expose that overwrite, and they are as recent as a beat. So a node with no other in its map is sound if its last trace is the original. A file system that gives no birth times still needs `quorate recover`.
`test_a_single_node_comes_back_from_a_power_cut` shows it. There is no cost.
