# A full node never loaded again in the same container

**Found by** a model tester, before the release. 0.3.0 did not have the bug.

**How it showed.** Nodes in containers of 256 MiB were filled, killed and restarted, and paused their loads for good. That happened at a standby, after `maxmemory` was lowered, and with `maxmemory 100%`.

**Cause.** A load needed up to 30 MB more than serving did, for the loading threads' queue and heaps, and so it met [the ceiling](smaller-copy-loads-past-its-memory.md). The exception for data within `maxmemory` missed all data that is rightly beyond it. That exception also only hid the need: the tester saw 0.3.0 peak at 254 to 262 MiB, so a real container could have killed it.

**Fix.** What a node has held in a container must load again there. When room runs short, a load ends its threads and goes on in the data thread (`Lanes::save_memory`). For a node's own folder, the exception now covers all data that the budget could have let in, and does not depend on the value of `maxmemory`. The tester's three cases now peak at 239 to 247 MiB.

**Cost.** The last part of a nearly full node's load runs on one thread.

**Tests.** `test_a_full_node_loads_again_in_the_same_container`, and `Lanes.LeaveTheRestToTheOwnerWhenMemoryIsShort`.
