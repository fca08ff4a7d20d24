# A request's limits added up to more than the room

**Found by** CI, in `test_no_command_on_a_large_key_passes_the_container[zset-8]`.

**How it showed.** `ZPOPMIN` of a million members in a script took a node to 162 MiB in a container of 160. The test had usually seen about 150. A sweep over sizes gave 158 to 162 at every size from 30 to 70 MB.

**Cause.** The reply, the effects, the undo log and the interpreter each had a limit of their own, and the limits came to 1.4 times the room. A rollback also leaves the tree's leaves half full, which added about 24 bytes a member while the undo log was still held.

**Fix.** `Allowance` also bounds the sum of those parts, at three quarters of the room. The interpreter's limit falls as the script's commands take more. Each step of the undo log is charged 32 bytes for its rollback. The same sweep now peaks at 146 MiB.

**Test.** `test_the_parts_of_a_request_fit_the_room_together`. Three of its four sizes failed without the fix.

**Cost.** The largest pop or removal that a node accepts is about a quarter smaller.

**What failed on the way.** A model tester found that the first fix made a script near its limit collect garbage at every command (`test_a_script_near_its_limit_collects_no_garbage_at_each_command`).
The first fix also took the interpreter below its documented 16 MiB on a nearly full node, which stopped a script that rewrote 2.5 MB (`LittleRoom.AScriptKeepsItsLeastMemory`).
