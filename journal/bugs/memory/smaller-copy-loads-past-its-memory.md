# A copy with less memory took all of its shard's data

**Found by** a model tester.

**How it showed.** A replica of a shard of 200 MB restarted in a container of 128 MiB, and loaded all of it. A real container would have killed it again and again.

**Cause.** Only clients' writes were checked against the memory. Data from a disk, a full copy or the stream was not.

**Fix.** `memory::DataCeiling` says in every turn whether the data has passed what the container or machine can hold. A load then pauses, and a follower that is not in sync closes its link. The node reports `too-small`, and counts as stalled, so a spare takes its place.
Closing the link pins no backlog at the primary, and placement needs no knowledge of memory. Those were the two earlier objections. The ceiling goes by the whole limit and not by the node's share, so that a node never refuses data that would have fitted.

**A regression.** A model tester filled a shard to `maxmemory 80%` of 256 MiB, and it never loaded again, since the loader's buffers took it past the ceiling. Data within the node's own `maxmemory` now always loads (`test_a_full_node_loads_again_in_the_same_container`).

**Cost.** Data beyond `maxmemory` that needs over 97% of a node's memory no longer loads, unless `maxmemory` is 0. A shard that waits for that node's log stays down until the node has more memory. With no spare, the node tries a full copy once a minute.

**Tests.** `test_a_copy_takes_no_more_data_than_its_memory_holds`, for each of the three sources, and `data_ceiling_test.cpp`. No test has a kernel that enforces the limit, and the machine's ceiling has only the unit test.

**Later finds.** [That rule was too narrow](memory-full-node-never-loads-again.md), and [a paused load outlasted its data](memory-paused-load-outlasts-its-data.md).
