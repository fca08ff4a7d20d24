# `recover` made nodes lead by one wrong clock

A model tester found it.

**How it showed.** After a power cut, one host of three never returned, and another came back 10 s behind. The nodes logged that they would not lead. After `quorate recover` they did, by the slow time, and acknowledged holds vanished when a third host started.

**Cause.** Only elections and hand-overs asked whether the node's time was sound. A recovery and the founding of a new shard did not.

**Fix.** No node becomes a primary in any way while its time is in doubt. `RECOVER` is refused with that reason, before it changes anything.

**Cost.** The operator must set the clock right, or start another host, before a recovery.

**Test.** `test_recover_makes_no_node_lead_by_a_disputed_clock` in `tests/cluster/test_clocks.py` failed without the fix, where the command replaced the roll and said nothing of clocks. The model tester's script now meets the refusal. The founding of a shard has no test of its own.

**What failed on the way.** A dispute was at first remembered for good, and another model tester found `recover` refused after the host with the wrong clock had died. Only the hosts that answer now can refuse it, and a new roll forgets the others.
`test_recover_is_not_refused_for_the_clock_of_a_host_that_has_died` failed without that.
